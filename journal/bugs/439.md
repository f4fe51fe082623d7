# 439. A slow clock still evicts nights after a change of the nightly time

**Found by** the tester of the voters.

**How it showed.** The nightly time was moved by an hour, and a leader's clock was then two days slow for six seconds. Two false nights evicted real ones.

**Cause.** The schedule knows a past night by its start, and so asked for that date again. The fix of [424](424.md) took it for a night, since the date before had a run.

**Fix.** A scheduled run that is dated before the last night is also a rerun if the voters hold a run of its own date.

**Cost.** None. By the code, one false night remains if the time was moved to later on a day when both had passed, and a clock is slow before the next start. That new start then gets a run.

**Test.** `RetentionTest.aSlowClockThatRepeatsAKeptNightMakesARerun`, which fails without the fix. The scripts of both finds exit 0.

Status: fixed
