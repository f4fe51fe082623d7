# 2141: A leader's fast clock fails new runs

**Found by.** A tester of 46065827. Runs asked for at a follower failed at once.

**Cause.** That of [2140](2140.md).

**Fix.** As there. What remains: a run is dated by the voter that is asked, so one whose clock is slow by more than the deadline starts runs that fail at once.

**Test.** `WrongClockTest.aFollowersSlowClockFailsNoRun` shows the remainder.

Status: open
