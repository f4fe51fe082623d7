# 18. Empty backups replaced the only good ones

Found by: the tester of leads.

How it showed: after all voters had started empty, the nightly `backup --overwrite` and `voter backup --overwrite` exited 0, and the restores brought nothing back.

Cause: both commands checked only that the new file was whole, and never read the one that it replaced.

Fix: `BackupFile` compares the two. An office's backup continues the earlier one if its log passes through that one's position, or was compacted beyond it and has its lineage.
The voters' does if it was restored from it, or knows its last run and no epoch, restore or reconciliation lies between them. What is visibly behind or foreign is refused. What cannot be told is set aside.

Wrong guess: refusing whatever is unproven. After an accepted loss, that would stop the backups of an office that is right to go on.

Cost: `--overwrite` reads both files once more. Voters' backups from before the first complete run are always set aside.

Test: `BackupCommandTest`, `BackupHistoryTest`, `VoterRestoreTest.aBackupContainsAnEarlierOneOnlyIfItContinuesIt`. Script: exits 0.

Status: fixed
