# 2140: A leader's fast clock fails open runs

**Found by.** A tester of 46065827. Seven hours ahead for five seconds, it failed a run that had six hours left.

**Cause.** `Deadlines` went by the leader's clock alone.

**Fix.** The median of the clocks must agree that the deadline has passed.

**Cost.** One round of questions before a run is failed.

**Test.** `WrongClockTest.aLeadersFastClockFailsNoRun`.

Status: fixed
