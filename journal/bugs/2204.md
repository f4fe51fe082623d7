# 2204. No run completed while releases were mixed

**Found by** the tester of upgrades.

**How it showed.** During an upgrade from 46065827, the leader and the offices of the other release could not read each other's cutoffs.

**Cause.** The fix of [1000](1000.md) added a list to the cutoff's binary layout, without a new cluster version.

**Fix.** The list is gone. What replaces it waits for cluster version 4; see [lost rosters](../lost-rosters.md).

**Cost.** None.

**Test.** `OfficeCallsTest.aCutoffKeepsTheLayoutOfClusterVersionThree`.

Status: fixed
