# 2425. Pages of records load as one record each

**Found by** a tester of 46065827.

**How it showed.** Lines such as `{"id":"p1","next":"p2","found":[...]}` gave a record for each page, with exit 0.

**Cause.** Any object with an id was a record.

**Fix.** `PageCheck` refuses a file in which every object has a list of objects with ids, and no text of its own but for paging. `--all-rows` loads it.

**Tried or considered.** Judging each line by the list's name failed in [548](548.md). One ordinary record now clears the whole file. A page with other text of its own has the form of a deed with its parties, and loads as one.

**Test.** Rows of `LoadAmbiguityTest`, seen to fail without the fix.

Status: fixed
