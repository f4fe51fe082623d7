# 2700: Of two clocks, a slow one holds up the nights

**Found by.** The tester of histories.

**How it showed.** With two offices and one voter, the other office's clock fell back by 8 hours. No night began, and `status` blamed the voter's clock.

**Cause.** Two clocks have no majority. The schedule and `status` both took the earlier.

**Fix.** The leader remembers when the clocks last agreed. The time that has passed since, on its monotonic clock, is a third vote, and shows which of the two has jumped. `status` warns on both of two clocks that differ.

**If the leader has never seen the two agree,** the run log is the third witness. A clock that has not reached the schedule's last start, while the other has, is left out. So no clock delays a night by more than a day, and none is skipped.
Taking the leader's own would let a voter that starts with a fast clock make a false night, which evicts a kept one.

**What no node can notice.** If both clocks are past that start, a right leader with a slow member shows the same as a fast leader with a right member. The earlier clock counts, and `status` warns. That is in the [fault model](../../docs/promises.md#fault-model).

**Cost.** None.

**Test.** In `WrongClockTest`, `ofTwoClocksTheOneThatFellBackDelaysNoNight`, `statusBlamesNeitherOfTwoClocksAlone` and `norDoesOneThatWasSlowBeforeTheLeaderBegan`.

Status: fixed
