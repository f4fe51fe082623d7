# 2215. A restore revives a credential that was revoked before cluster version 4

**Found by** the tester of the voters' fixes, with real processes.

**How it shows.** The voters are backed up, a key is revoked, and the upgrade ends. After a restore of that backup, the key works again.

**Cause.** The counts of [2016](2016.md) begin with that version, since voters of an earlier release would not keep them.

**Fix.** We had thought that nothing records such a revocation. But the upgrade's end knows which secrets are still valid, and every backup of an earlier version is older. The roster keeps a tag of each, and a restore revokes the backup's others.

**Cost.** One number in the roster for each credential of an upgraded cluster. One that was renewed between the backup and the upgrade's end may be revoked too, and must then be added again.

**Test.** `LossDuringUpgradeTest.aRestoreRevivesNoCredentialThatWasRevokedBeforeTheUpgradeEnded` failed before. `butKeepsOneThatOutlastedIt` is its control.

**If the voters are lost before the upgrade ends,** the roster has no such record. Members of an earlier release would not keep one, and to revoke all of the backup's credentials would cost every office a new secret.
So from cluster version 5 on, such a restore sets them aside. No node accepts them until an admin runs `credential confirm`, which logs an ordinary addition with the old hashes. Feeds wait until then.
A backup that another cluster adopts keeps its credentials, as the runbook says. `LossDuringUpgradeTest.norIfTheVotersAreLostBeforeItEnds` failed before.

Status: fixed
