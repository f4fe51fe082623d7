# 2110: A night that is open at the upgrade counts as a rerun

**Found by.** A tester of 46065827.

**How it showed.** A scheduled run waited for the last office of 0.5.0, which came back upgraded. The run was counted against the night before last.

**Cause.** Nights were logged as such only from cluster version 3 on, and nothing took over the open ones.

**Fix.** When the version rises from 2 to 4, the scheduled runs since the latest result become nights.

**Cost.** None.

**Test.** `UpgradedAnswersTest.aNightOfTheSecondVersionAwaitsItsResult`.

Status: fixed
