# 424. A leader's clock that is days slow for seconds makes two false nights

**Found by** the tester of the core. Release 0.4.0 has it too.

**How it showed.** The clock went back a week for six seconds. That date got a scheduled run, and today a second. They evicted two nights, and the morning's pairs were no longer new.

**Cause.** [214](214.md) made only a run by hand a rerun if it is dated before the last night, because the schedule must go on after a fast clock's night.

**Fix.** Such a scheduled run is a rerun too, unless the voters hold a run of the date just before its own, and [none of its own](439.md). Of the reruns, [only the latest run](440.md) counts. Today's second run is then a rerun of today's night.

**Tried or considered.** Doubting a claim of days for 30 minutes, as in [351](351.md), would not help against a clock that stays slow for longer.

**Cost.** The two runs are still made. After a clock that was ahead over a whole night, the first right night is a rerun, so its pairs are new once more the next morning.
A slow clock [still makes a false night](446.md) if it stays slow past the next start, or lands on a missed night that follows a kept one.

**Test.** `RetentionTest.aScheduledRunOfASlowClockIsARerunAndSoIsTheRightDatesSecond`, which fails without the fix, and two beside it for fast clocks. The tester's script exits 0.

Status: fixed
