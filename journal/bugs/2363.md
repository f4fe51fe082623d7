# 2363: A schedule that is set through a fast clock misses a night

**Found by.** A tester of 46065827, in the code.

**How it showed.** The voter that took the change was 20 hours ahead. The night 12 hours later did not begin.

**Cause.** That one clock dated the change, and nights up to its date count as covered.

**Fix.** The change is dated as [a run is](2141.md).

**Test.** `WrongClockTest.aScheduleThatIsSetThroughAFastClockMissesNoNight`, which failed before.

Status: fixed
