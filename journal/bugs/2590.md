# 2590. Under `--remote-tables`, refills during both readings delete live rows' records

**Found** as the remainder of [394](394.md). A reviewer found that the first fix left out `dblink` and other wrappers.

**How it showed.** A remote table was truncated and refilled in one transaction during each reading. The pass deleted the records of its rows. A first pass needed only one refill to count as good without them.

**Cause.** `postgres_fdw` takes its remote snapshot before its remote locks, and a `TRUNCATE` in between leaves it an empty table. So does `dblink` where the remote session has `REPEATABLE READ`.

**Fix.** `RemoteLocks` runs the query on another connection first, and holds the remote locks until the reading ends. No truncation can then commit after the reading's snapshot. It also locks each foreign table that the user may read directly, since a join with an empty table skips its other side; see [2800](2800.md).
A refill may queue between the two connections, and no server sees that deadlock. So the locks are given up once the reading stalls for 2 s plus twice the first run's longest pause, or at most twice that. Such a reading does not count, and after three the pass changes nothing.

Only `postgres_fdw` is known to hold locks, and only on what the other end stores itself. So a source is refused if it may use `dblink` or another wrapper, or if a foreign table is no plain table at the other end.
The first connection asks each for a row's `ctid`. A view has none, and a remote table of `file_fdw` gives an invalid one. A user who may read the foreign table only through a view cannot ask, and is refused too.
`--trust-remote-tables` is the operator's word that nothing is refilled. It does without locks, and keeps the second reading.

**Wrong guess.** 0.6.0 refused such sources only where a pass would delete. A refill then still kept new rows from a good pass, or blanked the values of a joined table.

**What no reader can notice.** A foreign table whose other end is itself a foreign table shows that only in a row's address. While that is empty, the answers are those of an empty table. Every pass that finds a row refuses, so a source gets that far only if it was pointed there between two passes, or has never had a row.

**Cost.** One more connection and one more run of the query, or two if it pauses for over 2 s. A remote refill waits for the pass. A remote `idle_in_transaction_session_timeout` must outlast the reading.
Nothing shows whether a query called `dblink`, so every view or query in a database that has it needs the option.

**Test.** `SyncPostgresTest.norDoesItUnderRemoteTables`, `underRemoteTablesAFirstPass...`, `throughDblink...`, `aWrapperThatHoldsNoLocks...`, `aRemoteViewIs...` and `norIsAForeignTableAtTheOtherEnd`.
`aRowThatAnyReading...` tests the second reading. It queues a lock behind every reading, so none can be had under locks, and it runs under `--trust-remote-tables`.

Status: fixed
