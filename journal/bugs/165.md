# 165. Nothing could restore the voters' backup after the loss of the authority

Found by: the tester of leads.

How it showed: `voter restore` refused the backup as another cluster's, and had no `--adopt`.

Cause: the cluster's id is a digest of the authority's key, and the check had no way round it.

Fix: `voter restore --adopt`. The new cluster's members keep their addresses. Voters that survive move to a new authority in the same way, through a backup.

Cost: one option. The old cluster's credentials work again in the new one, so the runbook says to revoke any that may be stolen.

Test: `VoterRestoreTest.anotherClustersBackupIsAdoptedWithThisOnesAddresses`. The test fails with the fix taken out. Script: exits 0.

Status: fixed
