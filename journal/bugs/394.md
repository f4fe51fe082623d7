# 394. `sync` of a foreign table deletes live rows' records while the remote table is refilled

**Found by** the tester of the last fixes.

**How it showed.** As [325](325.md), through `postgres_fdw`. The next pass brings the records back. Release 0.4.0 has it too.

**Cause.** That wrapper takes its remote snapshot before the remote locks, and gives an empty table to any client. The check of 325 sees only the local catalog.

**Fix.** In part. The wait of [393](393.md) reaches the remote server if the whole query is sent there, as for the foreign table itself. The tester's script then exits 0.

**What remains.** A query that is not sent whole, as behind a function, and a refill that begins just after the wait. Left to try: confirm deletions by a second reading where a foreign table was read.

**Cost.** That of 393.

**Test.** `SyncPostgresTest.aForeignTableThatIsRefilled...` reads through a function, and is expected to fail. Without the function it passed.

Status: open
