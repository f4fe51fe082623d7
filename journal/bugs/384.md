# 384. A verdict that has outlived a lasting change of settings is never fixed after a trial

Found by: the tester of the fixes to verdicts.

How it showed: as [362](362.md), where the threshold or the fields had changed for good since the verdict.

Cause: a parting ended only when the settings of the judged run were back.

Fix: that of [383](383.md).

Cost: none beyond that one's.

Test: `FindingsTest.aTrialIsTakenBackToTheSettingsUnderWhichTheVerdictLastHeld`. `VerdictModelTest` goes by the last night in which a record had a finding.
The first fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
