# 2013. After a new founding, runs lack an office that no member remembers

**Found by** a tester of 46065827, with real processes.

**How it showed.** Three voters lost both disks, and `voter found` began from a file without the fourth office. Runs were complete without it.

**Cause.** Nobody had its name, and it called only every six hours.

**Fix.** Voters keep the roster beside their keys ([1000](1000.md)). Failing that, the office checks in when its connection ends, and hands in its roster as an outsider. That stops runs. See [lost rosters](../lost-rosters.md).

**What remains.** No other node has a roster with the office, and the office is down, or has not seen its connection end. The others are then in the very state of the first day, so no protocol among them can do better. Runs lack the office until it calls.

**Cost.** As for [2012](2012.md).

**Test.** `ForgottenOfficesTest.anOfficeThatNobodyRemembersSpeaksUpOnceItsConnectionHasBroken`. `noRunCompletesWhileThatOfficeIsDown` is expected to fail.

Status: open
