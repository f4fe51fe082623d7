# 361. One run with a looser threshold takes fixed findings away for good

Found by: the tester of the core. Release 0.4.0 did not have it.

How it showed: a record was corrected to 71% of its partner, and fixed. One run at 0.6 matched them again, and back at 0.8 they were in no list.

Cause: whether new settings had parted two records was asked only against the run before, and never against the settings under which they were confirmed.

Fix: settings that keep every pair of the judged ones part nobody. Under others, a record that is parted is fixed if the judged settings would have parted it too.

Cost: where a parted record has changed since its verdict, its offices may send its tokens once more.

Test: `FindingsTest.aFixOutlastsALooserThresholdThatIsOnlyTried`. `VerdictModelTest` now often takes a change of settings back, and asks that a record with no match under the confirmed settings is fixed.
Going by the judged run caused [383](383.md), which says what counts now.
The first fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
