# 2590. Under `--remote-tables`, refills during both readings delete live rows' records

**Found** as the remainder of [394](394.md).

**How it showed.** A remote table was truncated and refilled in one transaction during each reading. The pass deleted the records of its rows. A first pass needed only one refill to count as good without them.

**Cause.** `postgres_fdw` takes its remote snapshot before its remote locks, and a `TRUNCATE` in between leaves it an empty table.

**Fix.** `RemoteLocks` runs the query on another connection first, and holds the remote locks until the reading ends. No truncation can then commit after the reading's snapshot. It also locks each foreign table that the user may read directly, since a join with an empty table skips its other side.
A refill may queue between the two connections, and no server sees that deadlock. So the locks are given up once the reading stalls for 2 s plus twice the first run's longest pause, or at most twice that. Such a reading does not count, and after three the pass changes nothing. `--force` makes the third without locks.
The second reading before a deletion stays, for `dblink` and wrappers that hold no locks. For those, the option still vouches that nothing is refilled.

**Cost.** One more connection and one more run of the query, or two if it pauses for over 2 s. A remote refill waits for the pass. A remote `idle_in_transaction_session_timeout` must outlast the reading.

**Test.** `SyncPostgresTest.norDoesItUnderRemoteTables` and `underRemoteTablesAFirstPass...`, which failed without the fix. `aRowThatAnyReading...` queues a lock behind every reading, and now needs `--force`.

Status: fixed
