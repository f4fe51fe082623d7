# 2051. A virtual column that rests on an excluded clock goes stale

**Found by** a tester of 46065827.

**How it showed.** Its record kept the old value, with exit 0.

**Cause.** Only each column's own expression was checked.

**Fix.** A virtual column that names a changing one counts as changing too.

**Test.** `FollowMariaDbTest.aVirtualColumnThatRestsOnOneThatReadsTheClockIsRefusedToo`.

Status: fixed
