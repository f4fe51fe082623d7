# 324. A run by hand through a fast clock counts as a night

**Found by** following up a lead of the tester of the core. It was shown on the run log's state, and not on processes.

**How it showed.** It evicted a night, and what it found was not new the next morning.

**Cause.** The voter that takes a request dates it. A date after the next scheduled start began a night. [Bug 214](214.md) was the same with a slow clock.

**Fix.** A run by hand counts as asked for no later than the last start that the leader has logged.

**Tried or considered.** Dating a night by its publication too would let a new leader whose clock is a minute slow move that night to the day before.

**Cost.** None. The leader decides this and logs the answer, so voters of two releases agree.

**Test.** `RetentionTest.aRunThatAFastClockDatesAfterTheNextStartIsARerun`, which failed before the fix.

Status: fixed
