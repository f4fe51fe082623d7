# 2655. Under postings, deleting absent ids costs a first run

**Found by** the reader of the [weakened tests](../weaker-promises.md).

**Cause.** The order's age counted every write as a new version, and summed them over the nights.

**Fix.** After a night, the age takes the exact number, from the offices' live and dead versions. Only the coming night is still judged by its writes, so one with about as many writes as there are records renews the order.

**Cost.** None.

**Test.** `JoinTest.deadPostingsAreShedWithoutARenewal` deletes absent ids again. It failed before.

Status: fixed
