# 254. A broken first pass after the upgrade leaves records without a row

**Found by** the fixer of the clients, from a lead about `--replaces`.

**How it showed.** If the pass broke off before its deletions, the next one kept those records for good, with a note.

**Cause.** Only the ranges of 0.4.0 said that they were the source's. Those go with a replaced source, and are distrusted once under half of the records still in them have a row, as after the others are claimed.

**Fix.** A pass first claims such records in the log.

**Tried or considered.** Deleting them first would leave a record whose id changed absent.

**Cost.** One read of each such record, once.

**Test.** `SyncSqliteTest.aBrokenFirstPassAfterAnUpgradeForgetsNoDeletion`. Seen to fail without the fix.

Status: fixed
