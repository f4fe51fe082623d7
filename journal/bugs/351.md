# 351. After a leader's clock was slow for a moment, a date gets further scheduled runs

**Found by** the tester of the core. Release 0.4.0 has it too.

**How it showed.** A leader started two hours slow, as after a boot from a hardware clock in local time. One start got three runs.

**Cause.** The leader took today's night for the claim of a [fast clock](15.md), and set the schedule back to yesterday. The right clock then asked for today again.

**Fix.** A claim that lies less than a day ahead is taken back only after the leader has doubted it for 30 minutes, on a clock that cannot be set.

**Tried or considered.** The log cannot tell the two apart: a clock that was a day ahead and came back logs the same entries as one that fell behind and caught up. Skipping a date that has had a run would leave a morning without a result after a fast clock.
So a leader that stays over an hour slow for 30 minutes still repeats the date, with an exact run. `status` names its clock meanwhile.

**Cost.** A schedule that was set through a clock that is hours fast starts up to 30 minutes late, once.

**Test.** `NightlyRequestTest.aClockThatIsSlowForAWhileRunsNoDateTwice`, which fails with the wait taken out. The tester's script holds.

Status: fixed
