# 331. A paused voter held up the report of position of one whose roster was old

**Found by** a lead from reading the code, and shown with real nodes in one JVM.

**How it showed.** A voter's office wrote just after a change of members, and lodged nothing while a third voter was silent. Its writes stop waiting after 3 s.

**Cause.** Since [300](300.md), a refused report makes a voter ask the others for the roster, and that waited for all of them, for up to 20 s.

**Fix.** Whenever a node asks the voters for the roster, it waits only half a second more after an answer. Later answers are still taken.

**Cost.** A call from a new voter or member can be refused once more, if only a slow voter knows of it.

**Test.** `LodgedPositionsTest.aPausedVoterDoesNotHoldUpTheReportOfOneWhoseRosterIsOld` failed before the fix. There is no script.

Status: fixed
