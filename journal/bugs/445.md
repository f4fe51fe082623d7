# 445. During an upgrade, a verdict on a cluster of over 16 broke the voters of 0.4.0

**Found by** the tester of the fixes for findings.

**How it showed.** With one of three voters upgraded, such a verdict made the two others answer 500 for findings and progress. An upgraded leader did the same for a verdict that 0.4.0 had taken. No verdict was lost.

**Cause.** The list of a large cluster's members is logged as histories of their own, without names. Release 0.4.0 passes over their facts, but looks up the first name of every history.

**Fix.** Each part has one empty name, which no record can have. Waiting for cluster version 2 instead would have left the verdicts of a mixed cluster without their members.

**Cost.** Two bytes for each 500 members.

**Test.** `FindingsTest.aLargeClustersVerdictLogsNoHistoryThatVotersOfTheLastReleaseCannotLookUp`, which fails without the fix. The script holds with real voters of 0.4.0, also through a run and going back.

Status: fixed
