# 2013. After a new founding, runs lack an office that no member remembers

**Found by** a tester of 46065827, with real processes.

**How it showed.** Three voters lost both disks, and `voter found` began from a file without the fourth office. Runs were complete without it.

**Cause.** Nobody had its name, and it called only every six hours.

**Fix.** Voters keep the roster beside their keys ([1000](1000.md)). Failing that, the office checks in when its connection ends, and hands in its roster as an outsider. That stops runs. See [lost rosters](../lost-rosters.md).

That left an office which is down, and which no other node remembers. No protocol can find it, so the voters now ask who can know. After a restore or `found --anew`, runs fail until `office confirm` has the operator's own list.
A first founding asks nothing. It falls under the same rule once a founder shows an older roster, or writes at its first check-in.

**Weighed.** Skipping the question where an office has outlived the loss: that office may have missed the join. If every founder has lost every file, and the operator declares a new cluster, it is one.

**Cost.** One more step in the runbook, which `--cluster` takes from its folder. An office with records but no roster gives no cutoff before it has checked in.

**Test.** `ForgottenOfficesTest.noRunCompletesWhileThatOfficeIsDown` failed before. It demanded a complete run with an office that was down. It now demands that runs fail until that office is back, under all three kinds of founding.

Status: fixed
