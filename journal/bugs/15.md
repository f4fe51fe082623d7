# 15. A date gets a second scheduled run after a clock was ahead

**Found by** a trial under libfaketime.

**How it showed.** Once a leader's clock was back from a year ahead, the date before the jump was run again.

**Cause.** The wrong clock had claimed nights to come, and only asking for a run took that claim back.

**Fix.** A night that has had its run is asked for under that run's own key. That takes the claim back and starts nothing, on voters of 0.4.0 too.

**Tried or considered.** A clock that was behind and jumps forward still runs that date again. It cannot be told from a date that a wrong clock had claimed, and a run too many is the smaller harm.

**Cost.** The latest result keeps its wrong date until the next run.

**Test.** `NightlyRequestTest`, not run against the old code. There is no script.

Status: fixed
