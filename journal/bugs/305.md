# 305. One unreadable day stops the repair of all later days of the trail

**Found by** the tester of the fixes to recovery.

**How it showed.** The mirror was new, and an old file on the data disk could not be read. Today's entries stayed on one disk, and `status --check` exited 0.

**Cause.** The fix of [249](249.md) always began with the oldest day, and its failure was only logged.

**Fix.** Every day is tried, and a failure is the node's problem in `status`.

**Cost.** None.

**Test.** `AuditTrailTest.aDayThatCannotBeCopiedHoldsUpNoOther`.

Status: fixed
