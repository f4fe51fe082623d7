# 216. A restore took the voters' `owner_fit` from `founding.json`

Found by: the second tester of the operator's tools.

How it showed: a voter that was marked unfit was fit again.

Cause: the new log's whole member won over the backup's, for each voter.

Fix: as in [202](202.md), an entry first gives each voter the backup's mark.

Cost: one more log entry for each voter, at a restore.

Test: `LostVotersTest.whatChangedSinceTheFoundingFileComesFromTheBackup`. The test fails with the fix taken out. Script: exits 0.

Status: fixed
