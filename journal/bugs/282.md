# 282. A restart made an office forget that it had lost records

**Found by** the tester of the operator's tools.

**How it showed.** An emptied office was told of its loss, and restarted while cut off. It then answered 404 for a saved record and took a write, which its backup could not be merged with.

**Cause.** The refusal was only in memory, and a saved roster counted as a sign that the disk had passed a check.

**Fix.** `PendingCheck` notes a new disk until it passes, and the position that a store was found to lack. A start checks that position first, so a restored office still goes on while cut off.

**Cost.** One small file while a check is pending. An office on a new disk takes no writes until it has reached a voter, also after a restart.

**Test.** `LodgedPositionsTest.aRestartWhileCutOffDoesNotForgetALoss`. The test fails with the fix taken out. The script exits 0.

Status: fixed
