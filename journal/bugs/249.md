# 249. After a restart on a full disk, that copy of the trail never catches up

**Found by** the tester of the operator's tools.

**How it showed.** Twenty reads were noted on the mirror alone, and the node restarted before the data disk had room. When the mirror was replaced later, they were gone.

**Cause.** The fix of [133](133.md) tried a repair once, at the start or with the first entry that both disks took, and forgot a failure. It also took copies of one size for equal.

**Fix.** The trail keeps the days that may differ, and a background task makes them equal until it succeeds. Copies are compared by content.

**Cost.** Each start reads both copies, in the background.

**Test.** `AuditTrailTest` has the failed start and the copies of one size. Each test fails with its part of the fix taken out. The tester's script holds.

Status: fixed
