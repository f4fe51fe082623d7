# 416. `sync` deletes live rows' records if a PostgreSQL table is rebuilt more often than a pass takes

**Found by** the tester of the clients.

**How it showed.** A job dropped and replaced a table every second, and a function read it late. A pass deleted 400 records and exited 0. Release 0.4.0 held.

**Cause.** The table was newer than the snapshot, so it looked empty, and the snapshot's catalog had nothing to compare. The next rebuild dropped it at the commit, which the fix of [393](393.md) excuses.

**Fix.** A table that was read, but that the snapshot lacks, counts as replaced. That is asked under the locks.

**Cost.** Beside such a job every pass exits 5 and changes nothing, which is the limit of 393. A query that names the table itself waits for its lock instead.

**Test.** `SyncPostgresTest.aTableThatIsMadeAnewBeforeAndAfter...`, which fails without the fix. The tester's script exits 0, as does its control.

Status: fixed
