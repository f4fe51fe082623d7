# 305. One unreadable day stops the repair of all later days of the trail

**Found by** the tester of the fixes to recovery.

**How it showed.** The mirror was new, and an old file on the data disk could not be read. Today's entries stayed on one disk, and `status --check` exited 0.

**Cause.** The fix of [249](249.md) always began with the oldest day, and its failure was only logged.

**Fix.** Every day is tried, and a failure is the node's problem in `status`.

**Cost.** `status --check` fails for as long as a day cannot be copied, and the node keeps trying it in the background.

**Test.** `AuditTrailTest.aDayThatCannotBeCopiedHoldsUpNoOther`, and `TrailKeeperTest` for `status`. Each test fails with its part of the fix taken out.

Status: fixed
