# 245. A verdict on a cluster of an interim result never reaches the complete run

Found by: the tester of the core.

How it showed: one office was down, and another had corrected its record. A verdict on their cluster was saved, and the complete run had the same three records and no verdict.

Cause: the interim result held the corrected record in both versions, and the subject counted both. No complete run can have that cluster.

Fix: a cluster's subject has each record once, in its newest version.

Cost: none, since a subject only leaves out versions that it has read anyway.

Test: `VerdictKeepingTest.aVerdictOnAnInterimClusterThatHasTwoVersionsOfARecordHoldsInTheCompleteRun`.
The test fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
