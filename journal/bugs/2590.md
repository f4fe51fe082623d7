# 2590. Under `--remote-tables`, refills during both readings delete live rows' records

**Found** as the remainder of [394](394.md). A reviewer found that the first fix left out `dblink` and other wrappers.

**How it showed.** A remote table was truncated and refilled in one transaction during each reading. The pass deleted the records of its rows. A first pass needed only one refill to count as good without them.

**Cause.** `postgres_fdw` takes its remote snapshot before its remote locks, and a `TRUNCATE` in between leaves it an empty table. So does `dblink` where the remote session has `REPEATABLE READ`.

**Fix.** `RemoteLocks` runs the query on another connection first, and holds the remote locks until the reading ends. No truncation can then commit after the reading's snapshot. It also locks each foreign table that the user may read directly, since a join with an empty table skips its other side; see [2800](2800.md).
A refill may queue between the two connections, and no server sees that deadlock. So the locks are given up once the reading stalls for 2 s plus twice the first run's longest pause, or at most twice that. Such a reading does not count, and after three the pass changes nothing.

Only `postgres_fdw` is known to hold locks. A pass that may have used `dblink` or another wrapper changes nothing if it would delete a record.
`--trust-remote-tables` is the operator's word that nothing is refilled. It does without locks, and keeps the second reading. `--force` no longer lifts either guard, since a service cannot have it, and it lifts the limit on deletions too.

**What remains.** Without locks, a refill can still keep new rows from a good pass, or blank the values of a joined table, until the next pass. The same holds for deletions if the remote side of `postgres_fdw` itself uses `dblink`, which cannot be seen from here.
The local server gets the same answers as from a table that is really empty, however often it asks. So the only further fix is to refuse such sources altogether, as `sync` does without the option.

**Cost.** One more connection and one more run of the query, or two if it pauses for over 2 s. A remote refill waits for the pass. A remote `idle_in_transaction_session_timeout` must outlast the reading.
Nothing shows whether a query called `dblink`, so every view or query in a database that has it needs the new option to delete.

**Test.** `SyncPostgresTest.norDoesItUnderRemoteTables`, `underRemoteTablesAFirstPass...`, `throughDblinkRefills...` and `aWrapperThatHoldsNoLocks...`, which failed without the fix. `throughDblinkAFirstPass...` is marked.
`aRowThatAnyReading...` tests the second reading. It queues a lock behind every reading, so none can be had under locks. It runs under `--trust-remote-tables`, which is what `--remote-tables` meant when it was written, and without `--force`.

Status: open
