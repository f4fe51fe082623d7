# 316. After the upgrade, records that nobody touched are listed as fixed

Found by: the tester of the fixes to verdicts.

How it showed: under 0.4.0 a confirmed cluster lapsed, a stricter threshold then parted its records, and the run before that was no longer kept. After the upgrade all three were fixed.

Cause: for a lapse of 0.4.0, only a change of settings in the run of the lapse was looked up. A later one was seen only while the runs on both sides of it were kept, and a loss accepted under 0.4.0 not at all.

Fix: the leader examines each such lapse once. If settings, a retirement or a loss can have ended a pair between the judged run and the oldest kept one, it logs all records that match nothing there as parted.
It does so too if the judged run's settings are forgotten. Until then a reader does the same by itself, and counts any loss.

Tried or considered: going by the run before the lapse. A verdict that is given late, on an older run, lapses after the change that ended it.

Cost: one small event for each confirmation that 0.4.0 let lapse. A real fix under 0.4.0 stays unlisted if stricter settings came between its verdict and the upgrade, as it did there, or if one of its offices accepted a loss.

Test: `FindingsTest.aPairThatWasReopenedAndThenPartedBeforeTheUpgradeIsNotFixed` and `aLossThatWasAcceptedBeforeTheUpgradeFixesNothing`. `aPairThatWasFixedBeforeTheUpgradeStaysSoUnderLaterSettings` holds the other side.
The first two fail with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
