# 325. `sync` deletes live rows' records if PostgreSQL refills or rewrites a table in one transaction

**Found by** the tester of the clients.

**How it showed.** A pass that began during `TRUNCATE` and `INSERT` of one partition read it as empty, deleted 400 records and exited 0.

**Cause.** The fix of [252](252.md) made the transaction REPEATABLE READ, so its snapshot came before its locks. To such a snapshot a truncated, rewritten or swapped table is empty.

**Fix.** The rows are read under READ COMMITTED, whatever the server's default, where a query takes its snapshot once it has its locks. The trials of zones have a REPEATABLE READ transaction of their own before it, and the columns are described again after them.

**Tried or considered.** `LOCK TABLE` serves no query, and needs a right to the whole table. Checking file numbers after the reading misses a partition that was swapped. Three zones in one statement miss a constant that is parsed once.

**Limits.** A table that only a stable function reads is locked after the snapshot, as in 0.4.0. If the first rows that depend on an unknown zone come between the trials and the reading, that pass saves them in UTC, and the next asks for `--zone`.

**Cost.** Two more commits and one more description, where zones are tried.

**Test.** `SyncPostgresTest.aTableThatIsMadeAnewInOneTransactionNeverLooksEmpty` and `columnsThatMoveDuringTheTrials...`. Each fails with its part of the fix taken out. The tester's script exits 0, also with `--alter`, as does that of 252.

Status: fixed
