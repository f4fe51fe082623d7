# 202. A restore brought a retired founder back

Found by: the second tester of the operator's tools.

How it showed: all runs waited for an office that had been retired before its first cutoff.

Cause: the new log began from `founding.json`, and an office that the backup had no position for passed for one that had joined since.

Fix: unless the new roster is the later one, `RestoreEntries` first retires the founders that the backup lacks. Ordinary entries do that, so 0.4.0 applies them alike.

Cost: one more log entry for each such founder, at a restore.

Test: `LostVotersTest.whatChangedSinceTheFoundingFileComesFromTheBackup`. The test fails with the fix taken out. Script: exits 0.

Status: fixed
