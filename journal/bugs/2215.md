# 2215. A restore revives a credential that was revoked before cluster version 4

**Found by** the tester of the voters' fixes, with real processes.

**How it shows.** The voters are backed up, a key is revoked, and the upgrade ends. After a restore of that backup, the key works again.

**Cause.** The counts of [2016](2016.md) begin with that version, since voters of an earlier release would not keep them.

**Why it stays.** Nothing recorded such a revocation. An office's copy lacks the key, but so does one that was saved before the key was made. The runbook says to repeat these revocations. A backup from after the upgrade ends the risk.

**Test.** `LossDuringUpgradeTest.aRestoreRevivesNoCredentialThatWasRevokedBeforeTheUpgradeEnded`, which is expected to fail.

Status: open
