# 374. `sync` reads a PL/pgSQL function from several snapshots, and deletes live rows' records

**Found by** the tester of the fixes to the clients.

**How it showed.** Rows that clerks moved between a function's two queries were missed, and their records deleted. Release 0.4.0 has it too.

**Cause.** The first fix of [325](325.md) read under READ COMMITTED, where each query of a volatile function takes a new snapshot.

**Fix.** That of [373](373.md). It also covers a table that only a function reads, and that is refilled meanwhile.

**Cost.** That of 325.

**Test.** `SyncPostgresTest.aFunctionsQueriesAreOfOneState`. It fails with the fix taken out. The tester's script exits 0.

Status: fixed
