# 2009. A raised number of witnesses reached connected offices late

**Found by** a tester of 46065827, with real processes.

**How it showed.** One member was silent. Twenty seconds after `settings --witnesses 2`, another office still acknowledged writes alone.

**Cause.** The command told nobody. The loop that does waited for the silent member, and then slept.

**Fix.** The command delivers the roster before it returns. `Announcer` lets calls to silent members run on, and begins anew at each change.

**Cost.** The command waits for a silent office, 20 seconds by default.

**Test.** `AbsentNodeTest.aChangeOfWitnessesReachesEachOfficeOrNamesIt`. The copy of the tester's script accepts exit 5 for the paused office alone ([2017](2017.md)), and writes at once instead of after 20 seconds.

Status: fixed
