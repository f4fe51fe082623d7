# 2700: Of two clocks, a slow one holds up the nights

**Found by.** The tester of histories.

**How it showed.** With two offices and one voter, the other office's clock fell back by 8 hours. No night began, and `status` blamed the voter's clock.

**Cause.** Two clocks have no majority. The schedule and `status` both took the earlier.

**Fix.** The leader remembers when the clocks last agreed. The time that has passed since, on its monotonic clock, is a third vote, and shows which of the two has jumped. `status` warns on both of two clocks that differ.

**What remains.** The leader compares once a minute, while there is a schedule. If it has never seen the two agree, it still takes the earlier.
Taking its own would let a voter that starts with a fast clock make a false night, which evicts a kept one.

**Cost.** None.

**Test.** In `WrongClockTest`, `ofTwoClocksTheOneThatFellBackDelaysNoNight`, `statusBlamesNeitherOfTwoClocksAlone` and the marked one.

Status: open
