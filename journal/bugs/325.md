# 325. `sync` deletes live rows' records if PostgreSQL refills or rewrites a table in one transaction

**Found by** the tester of the clients.

**How it showed.** A pass that began during `TRUNCATE` and `INSERT` of one partition read it as empty, deleted 400 records and exited 0.

**Cause.** The fix of [252](252.md) made the transaction REPEATABLE READ, so its snapshot came before its locks. To such a snapshot a truncated, rewritten or swapped table is empty.

**Fix.** After reading, `PostgresCatalog` takes every relation that the transaction has locked, and compares its file, name, columns, query, constraints, policies and partitions in the snapshot with the present ones. If any differs, nothing is sent, and the pass reads again.

**Tried and failed.** Reading under READ COMMITTED, as 0.4.0 did, takes the snapshot after the locks, but brought back [373](373.md) and [374](374.md).
`LOCK TABLE` serves no query, and needs a right to the whole table. Locks on a second connection deadlock with a `TRUNCATE` that queues between the two.

**Limit.** A change behind a [foreign table](394.md) is not noticed. Schemas and functions were [412](412.md).

**Cost.** A few more queries, which need the catalog's default rights. A pass that such a change overtakes reads again, and fails after three readings; see [393](393.md).

**Test.** `SyncPostgresTest.aTableThatIsMadeAnewInOneTransactionNeverLooksEmpty`, `aColumnThatIsReplaced...` and `rowsThatMoveBetweenTables...`. They fail with the fix taken out. The tester's script exits 0, also with `--alter`, as does that of 252.

Status: fixed
