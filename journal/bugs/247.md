# 247. With two absent offices, a verdict on an old pair holds for a changed record

Found by: the tester of the core.

How it showed: one office left, another corrected its record and left too. A verdict on their pair as it was published then held for the corrected text.

Cause: an office that is behind was taken to have its records as of its own last cutoff, also where the pair's other office is further behind.

Fix: in a subject that lags, every office's share has the first cutoff that includes its version.

Cost: none, since those cutoffs are at hand.

Test: `VerdictKeepingTest.anOldPairIsJudgedOnItsOldTextThoughItsCorrectedOfficeHasLeftToo`.
The test fails with the fix taken out. It passed at first, since it stopped an owner, which counts as having reached only the base. It now stops another office.

Script: exit 0 on the fix.

Status: fixed
