# 2346. Restoring the wrong backup first revokes valid credentials

**Found by** the tester of the voters' fixes, with real processes. The fix of [2215](2215.md) caused it.

**How it showed.** A backup from before the upgrade was restored, and then the right one. A credential that only the second had was revoked.

**Cause.** The first backup's credentials were taken for all that had outlasted the upgrade, and the roster kept only what both lists had.

**Fix.** A restore merges only a list that the backup's roster really holds.

**Cost.** None. An upgrade that is itself made twice, on old disks, still keeps only the credentials that were valid both times, since nothing tells which list is the later.

**Test.** `LossDuringUpgradeTest.alsoIfABackupFromBeforeItWasRestoredFirst` failed before. Its right backups are from either side of the upgrade.

Status: fixed
