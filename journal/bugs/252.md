# 252. `sync` of a query fails whenever PostgreSQL is in use

**Found by** the last tester of the clients.

**How it showed.** Every pass exited 2 with "These rows depend on the time zone", while clerks inserted rows.

**Cause.** The three trials of zones ran under READ COMMITTED, and so each saw other rows.

**Fix.** The transaction is REPEATABLE READ. That alone caused [325](325.md).

**Cost.** None seen. A query with a column such as `random()` still needs `--zone`.

**Test.** `SyncPostgresTest.aWriteBetweenTheTrialsOfZones...`. Seen to fail without the fix. The tester's script exits 0.

Status: fixed
