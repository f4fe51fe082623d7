# 2448. A slice that MySQL cannot sort makes each followed pass full

**Found by** the tester of the fixes of load and verdicts. It came with the slices of 2048.

**How it showed.** If the id is not the primary key and a row's JSON is longer than the sort buffer, each pass was full, "since some rows differ". No record was wrong.

**Cause.** The slice's `ORDER BY` failed for lack of sort memory, and `RollingCheck` took the error for a difference.

**Fix.** After that error, only the keys are sorted. The rows up to the last of them are then read in any order.

**Tried.** A join with a sorted subquery of the keys made ordinary passes full too, for a reason that was not found. Sorting the keys first in every pass read each slice twice, which `theServerLooksKeysUpInItsIndex` forbids.

**Cost.** Such a slice takes three queries.

**Test.** `FollowMySqlTest.aRowTooLongToSortMeansNoFullPass`, which failed without the fix, and `slicesThatCannotBeSorted...`.
The first had a row of 200 KB, which MySQL 9.6 could sort, so it passed without any fix. Its row is now longer in MySQL's binary form.

Status: fixed
