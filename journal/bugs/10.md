# 10. A rerun counts as a night after the start is moved later

**Found by** the tester of stored state.

**How it showed.** It evicted a night, and its pairs were not new the next morning.

**Cause.** Nights were worked out from the current schedule, under which a start lay between the two runs that had never been scheduled.

**Fix.** A start that was already past when the schedule was set begins no night.

**Tried or considered.** Going by logged requests alone would make a run by hand a rerun of a night weeks old, just after a schedule is switched on.

**Cost.** None.

**Test.** `RetentionTest.aStartThatWasMovedToEarlierTodayBeginsNoNight`. `state_rerun_counts_as_night_after_start_is_moved` exits 0.

Status: fixed
