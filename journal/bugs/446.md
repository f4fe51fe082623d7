# 446. A slow clock can still make false nights

**Found by** reading the fixes of [424](424.md), [439](439.md) and [440](440.md). It was not tried on real processes.

**How it shows.** A leader's clock stays days slow past a nightly start, or lands on a missed night that follows a kept one. That run and the right date's next count as nights, and evict real ones. One false night also follows a move of the nightly time to later, as 439 tells.

**Cause.** A right clock after a fast one's night logs the same dates, and then the schedule must go on.

**Tried or considered.** Those three fixes narrowed the rule. Making every such run a rerun would let no night begin for a year after a clock was a year ahead. Asking the other voters for their clocks would tell the two apart, and was not built.

**Cost.** None, as nothing was changed.

**Test.** `RetentionTest.aClockThatStaysSlowPastAStartEvictsNoNight` and `aSlowClockThatLandsOnAMissedNightEvictsNoNight`, expected to fail.

Status: open
