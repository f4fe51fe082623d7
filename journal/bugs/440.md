# 440. A clock that is as slow on a second day still evicts nights

**Found by** the tester of the voters.

**How it showed.** A leader's clock was a week slow for six seconds on two days in a row. The second time made two false nights.

**Cause.** The fix of [424](424.md) took the first day's misdated rerun for the run of the date before, from which the schedule goes on.

**Fix.** Only nights and the latest run count as such.

**Cost.** After a clock that was ahead over a whole night, scheduled runs stay reruns for as long as each is followed by a run that a wrong clock dates. That evicts no night.

**Test.** `RetentionTest.aClockThatIsAsSlowOnTheNextDayMakesRerunsAgain`, which fails without the fix. The scripts of 424 and 439 exit 0. This one's keeps every night and the new pair, but also asked for the oldest of four reruns, where three are kept; it exits 0 when it asks for the nights.

A second reader accepted the replaced script, and asked that it check the kept reruns too. That stricter form holds as well.

Status: fixed
