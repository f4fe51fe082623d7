# 2447. Deeds with `book_page` are refused as pages

**Found by** the tester of the fixes of load and verdicts. It came with the fix of 2425.

**Cause.** Any name that contained `page`, `prev`, `next` or `self` counted as one for paging.

**Fix.** Such a name counts only if all its words are for paging, as in `next_page`.

**Cost.** A page whose text lies under another such name loads as one record.

**Test.** Two rows of `LoadAmbiguityTest`, not seen to fail without the fix.

Status: fixed
