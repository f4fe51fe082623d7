# 214. A run by hand through a slow clock counts as a night

**Found by** the tester of the core.

**How it showed.** It evicted a night, and the night's pairs were no longer new.

**Cause.** Its request was dated before the last night's start, and any other start than that night's began a new one.

**Fix.** A run by hand that is dated before the last night is a rerun.

**Cost.** None.

**Test.** `RetentionTest.aRunThatASlowClockDatesBeforeTheLastNightIsARerun`, which fails without the fix. The tester's script exits 0.

Status: fixed
