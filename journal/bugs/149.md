# 149. The findings of a large cluster take quadratic time

Found by: the tester of stress.

How it showed: A page of 1,000 took 12 to 16 s of CPU.

Cause: Each record's partner was sought by scoring the cluster's members in order, its own office first.

Fix: `Partners` goes through the listed pairs once. In a block it skips the record's office, and tries the last partner first. The audit of such a cluster is as slow as it was: it needs every partner of each sampled record.

Cost: none.

Test: `VerdictKeepingTest.aFindingInABlockNamesAPartnerThatWasNotExcepted` checks the answers; the time only by the script. It was not run on the old code.

Script: exit 0 on the fix.

Status: fixed as it was shown. The README's known issues have what remains.
