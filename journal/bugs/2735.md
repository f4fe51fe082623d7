# 2735. No backup of the voters could be made while the entities were lost

**Found by** reading the code, and shown with real nodes in one JVM.

**How it showed.** `voter backup` failed until the entities were put back or given up. Runs and verdicts went on meanwhile, and went unsaved.

**Cause.** The backup required the latest table of entities.

**Fix.** It leaves out lost tables, as it does lost results, and says so. `--overwrite` sets aside an earlier backup that has one of them.

**Cost.** The restore of such a backup stops at its end, with the steps for lost entities. It is repeated after one of those.

**Test.** `EntityFaultsTest.aBackupGoesOnWithoutLostEntitiesAndReplacesNoneThatHasThem` failed before.

Status: fixed
