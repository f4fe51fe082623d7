# 254. A broken first pass after the upgrade leaves records without a row

**Found by** the fixer of the clients, from a lead about `--replaces`.

**How it showed.** If the pass broke off before its deletions, the next one kept those records for good, with a note.

**Cause.** Only the ranges of 0.4.0 said that they were the source's. Those go with a replaced source, and are distrusted once under half of the records still in them have a row, as after the others are claimed.

**Fix.** The ranges, and the trust in them, last until a good pass: see [352](352.md).

**Tried or considered.** Deleting them first would leave a record whose id changed absent. The first fix claimed them in the log before any other write, which missed rows that were deleted after the break.

**Cost.** That of 352.

**Test.** `SyncSqliteTest.aBrokenFirstPassAfterAnUpgradeForgetsNoDeletion`. Seen to fail without the fix.

Status: fixed
