# 149. The findings of a large cluster take quadratic time

Found by: the tester of stress.

How it showed: A page of 1,000 took 12 to 16 s of CPU.

Cause: Each record's partner was sought by scoring the cluster's members in order, its own office first.

Fix: `Partners` goes through the listed pairs once. In a block it skips the record's office, and tries the last partner first. 
`audit` went through the whole cluster twice for each sampled record, and took a SHA-256 for each of its 25 million pairs, on the voter and at the offices. It now goes through a cluster once for all of them, and takes one digest for each partner and score.

Tried and failed: remembering digests in one table of all partners. The audit still took 28 s of CPU; the guess is that nearly every look-up missed the processor's cache.

Cost: none. The default audit of 50,000 near-copies took 8 s of CPU on all nodes instead of 49, and 4 s instead of 38, measured once each on a busy machine. Its work still grows with the sampled records' pairs, since it checks each.

Test: `VerdictKeepingTest.aFindingInABlockNamesAPartnerThatWasNotExcepted` and `ResultPairsTest` check the answers; the time only by scripts.

Script: exit 0 on the fix.

Status: fixed
