# 438. A first pass of a foreign table that is being refilled saves no row

**Found by** the tester of sync, as second reader of the tests of [394](394.md).

**How it showed.** A first pass read through a function, met one refill, and exited 0 with none of 50 rows.

**Cause.** The second reading of 394 was made only for deletions. Its tests all began with a good pass, and so were less strict than the one that they replaced, which had shown this.

**Fix.** A reading of a foreign table that found no row is confirmed too, and the pass starts again if the second finds one.

**Tried or considered.** Confirming every first pass would find new rows each time in a busy table. So beside other tables the rows can still be missed, which is listed under 394.

**Cost.** An empty source with a foreign table is read twice.

**Test.** `SyncPostgresTest.aForeignTableThatIsRefilledInOneTransactionNeverLooksEmpty` is back, and fails without the fix. The tester's script exits 0, as does its control.

Status: fixed
