# 2108: A failed night that is repeated during an upgrade counts as a rerun

**Found by.** A tester of 46065827.

**How it showed.** With an upgraded leader and an office of 0.5.0, a cancelled night was repeated by hand. Its new and gone pairs were counted against the wrong run.

**Cause.** Below cluster version 3, the log marks only unfinished runs as scheduled.

**Fix.** A failed run is known as a night by the key under which the schedule asked for it.

**Considered.** Release 0.5.0 went by the schedule's times, which needs right clocks.

**Cost.** None.

**Test.** `UpgradedAnswersTest.aNightOfTheSecondVersionAwaitsItsResult`.

Status: fixed
