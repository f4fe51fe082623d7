# 224. The first pass after an upgrade deletes records that were loaded since

**Found by** the tester of the fixes to the clients.

**How it showed.** Rows were archived with `load` after the upgrade, left the table, and were deleted.

**Cause.** The versions of 0.4.0 have no tag, so an equal write made no new version, and the old one was still in its source's ranges.

**Fix.** The store asks whether the ranges cover the version, and then makes a new one, as it does for a tagged version.

**Cost.** None beyond that of [209](209.md).

**Test.** `SyncSqliteTest.anEqualWriteBeforeTheFirstPassAfterAnUpgradeKeepsItsRecord`, not run without the fix. The tester's script exits 0.

Status: fixed
