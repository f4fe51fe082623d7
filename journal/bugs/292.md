# 292. An interim result has a dead pair after an office went back to old working files

**Found by** `OverlapSimulationTest`, in one seed of 350. The seed was not replayed; the test below shows a way to the same outcome.

**How it showed.** An interim result that lacked a cell had a false pair between two offices that were up. Complete runs were right.

**Cause.** An office with an old `work` folder keeps its lineage, but makes its cuts again only for the runs that are still open. A record that lived only in a failed run is then never born, and so never dies. The leader still had its pair and id from an owner that had since gone away.

**Fix.** The leader drops the findings and that office's ids whenever a statement lacks the last cut that it knew, and not only for a new lineage.

**Cost.** After such a return, the findings are fetched again.

**Test.** `SignatureJoinTest.anOfficeThatGoesBackToOldFilesLeavesNoDeadPairInAnAbsentOwnersCell`. The test fails with the fix taken out.

Status: fixed
