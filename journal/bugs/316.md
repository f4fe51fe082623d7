# 316. After the upgrade, records that nobody touched are listed as fixed

Found by: the tester of the fixes to verdicts.

How it showed: under 0.4.0 a confirmed cluster lapsed, a stricter threshold then parted its records, and the run before that was no longer kept. After the upgrade all three were fixed.

Cause: for a lapse of 0.4.0, only a change of settings in the run of the lapse is looked up. A later one is seen only while the runs on both sides of it are kept. A loss that was accepted under 0.4.0 is missed too, by the code.

Fix: none was tried; it was found minutes before the last changes. No result is left to tell who was parted, so the leader would have to mark each such word once, and set aside all its records that match nothing. That also hides real fixes from before the change, as 0.4.0 did.

Test: `FindingsTest.aPairThatWasReopenedAndThenPartedBeforeTheUpgradeIsNotFixed`, expected to fail.

Status: open
