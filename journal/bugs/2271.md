# 2271. One scheduled start begins two nights

**Found by** the tester of histories.

**How it showed.** With one voter dead and the leader's disk hanging for 66 s across the start, two scheduled runs completed. The second counted against the first, so `pairs --new` was empty in the morning.

**Cause.** The leader's append timed out while its entry stayed in the log. It asked again under a key with the new time, and the log refused only a repeated key.

**Fix.** The log ignores a `BeginNight` whose start is already covered. That holds whichever leader sent either entry. The key cannot simply lose its time, since a night that a wrong clock has asked for must be able to run again.

**Cost.** It is a new way to apply an entry, so it holds from cluster version 4. A scheduled request that begins no night, as under a slow clock, can still be doubled; both runs are then reruns, with the same base.

**Test.** `KeptNightsTest.aStartThatIsAskedForAgainBeforeItsEntryIsAppliedBeginsOneNight`.

Status: fixed
