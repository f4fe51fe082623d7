# 321. A voters' backup cannot be restored if the night before the kept runs was lost

**Found by** the tester of the last fixes.

**How it showed.** `voter backup` named no gap, and `voter restore` then exited 5 at every try.

**Cause.** The fix of [129](129.md) has voters hold one more result. The restore required it, and the backup did not count it as lacking.

**Fix.** The restore takes that result if it is there, and goes on without it.

**Cost.** None.

**Test.** `VoterRestoreTest.aLostNightBeforeTheKeptRunsHoldsUpNoRestore`. The test fails with the fix taken out.

Status: fixed
