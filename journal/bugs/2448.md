# 2448. A slice that MySQL cannot sort makes each followed pass full

**Found by** the tester of the fixes of load and verdicts. It came with the slices of 2048.

**How it shows.** If the id is not the primary key and a row has 200 KB of JSON, each pass is full, "since some rows differ". No record is wrong.

**Cause.** The slice's `ORDER BY` fails for lack of sort memory, and `RollingCheck` takes the error for a difference.

**Tried.** A join with a sorted subquery of the keys made ordinary passes full too, on MariaDB and MySQL, and was taken back. The reason was not found. The slices stay, since without them records go stale.

**Test.** `FollowMySqlTest.aRowTooLongToSortMeansNoFullPass`, marked.

Status: open
