# 284. `voter restore --adopt` that broke off left the old cluster's addresses

**Found by** reading the fix of [165](165.md), and shown by the tester of the operator's tools.

**Cause.** The new addresses were logged after the state, and a repeat skipped them once the state was there.

**Fix.** They are put into the state before it is logged. The outcome is the same before and after, so a repeat still knows its backup.

**Cost.** None: the same change is made before the state is logged instead of after. It caused [333](333.md).

**Test.** `VoterRestoreTest.anotherClustersBackupIsAdoptedWithThisOnesAddresses`. The test fails with the fix taken out. The script exits 0.

Status: fixed
