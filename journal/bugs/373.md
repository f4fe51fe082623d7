# 373. `sync` deletes live rows' records while PostgreSQL moves them from the default partition to a new one

**Found by** the tester of the fixes to the clients.

**How it showed.** A pass that began between `ATTACH PARTITION` and its commit deleted 400 records, with exit 0. Release 0.4.0 has it too.

**Cause.** The first fix of [325](325.md) read under READ COMMITTED. The query listed the partitions, waited for a lock, and then took its snapshot: the old list with the new rows.

**Fix.** The transaction is REPEATABLE READ again, and the pass reads again if a definition has changed since its snapshot.

**Cost.** That of 325.

**Test.** `SyncPostgresTest.rowsThatMoveBetweenTablesInOneTransactionAreAllRead`. It fails with the fix taken out. The tester's script exits 0, also with `--plain-user`.

Status: fixed
