# 2012. After a restore, runs lacked an office that had joined since the backup

**Found by** a tester of 46065827, with real processes.

**How it showed.** The office was up, the run was complete without it, and `status --check` passed.

**Cause.** The restored roster overwrote every copy, and the idle office called no voter.

**Fix.** Members hand in their former rosters, and runs fail until the office is joined or retired. `status` names it. An office also checks in when its connection to a voter ends. See [lost rosters](../lost-rosters.md).

The case in which no reachable node remembers the office is [2013](2013.md).

**Cost.** One check-in for each office whose voter restarts.

**Test.** `ForgottenOfficesTest`, whose network has no connections, and so signals their end by hand. `AbsentNodeTest.anIdleOfficeHearsThatItsConnectionToTheVoterHasEnded` shows that the real transport does. The first commit of the fix lacked that call, which the tester of the fixes found.

Status: fixed
