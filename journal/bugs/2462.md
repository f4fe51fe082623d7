# 2462: A verdict on an interim result loses its pairs

**Found by.** A reader of 46065827, as a lead.

**How it showed.** It was not staged. If the result went within moments of a confirmation, nobody knew which of the cluster's records were pairs, and one without a finding could later be listed as fixed.

**Cause.** The leader noted the pairs afterwards, from a result that was still there.

**Fix.** The verdict itself stores them, as for [2460](2460.md).

**Cost.** Those bytes now go with the auditor's write. Below cluster version 4 the leader still notes them afterwards.

**Test.** `GrownClustersTest.aConfirmationKnowsItsPairsBeforeItsResultCanGo`, which was written after the fix, and fails with that taken out.

Status: fixed
