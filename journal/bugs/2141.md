# 2141: A leader's fast clock fails new runs

**Found by.** A tester of 46065827. Runs asked for at a follower failed at once.

**Cause.** That of [2140](2140.md).

**Fix.** As there. That left a voter whose slow clock dated the runs that it was asked for, so that they failed at once.
Such a voter now compares its clock with the first of two others to answer. If they differ by over 10 s, it takes the median of at least three: `MedianClock.agreedMillis`. Scheduled runs and [changes of settings](2363.md) are dated by the median too.

**Cost.** One round trip for each request, or 3 s if neither answers.

**Test.** `WrongClockTest.aFollowersSlowClockFailsNoRun`, which failed before.

Status: fixed
