# 394. `sync` of a foreign table deletes live rows' records while the remote table is refilled

**Found by** the tester of the last fixes.

**How it showed.** As [325](325.md), through `postgres_fdw`. The next pass brings the records back. Release 0.4.0 has it too.

**Cause.** That wrapper takes its remote snapshot before the remote locks, and gives an empty table to any client. The check of 325 sees only the local catalog.

**Fix.** None. The wait of [393](393.md) does not reach the remote server, and the test fails with it. Left to try: confirm deletions by a second reading where a foreign table was read.

**Test.** `SyncPostgresTest.aForeignTableThatIsRefilled...` is expected to fail.

Status: open
