# 446. A slow clock can still make false nights

**Found by** reading the fixes of [424](424.md), [439](439.md) and [440](440.md).

**How it showed.** A leader's clock stayed days slow past a nightly start, or landed on a missed night that followed a kept one. That run and the right date's next counted as nights, and evicted real ones. One false night also followed a move of the nightly time to later.

**Cause.** Nights were rebuilt from the runs' timestamps at publication, by a rule with four exceptions. A right clock after a fast one's night logs the same dates as a slow clock after a right one's, and the rule had to let the first go on.

**Fix.** Whether a run begins a night is decided once, when the schedule asks for it, and logged as `BeginNight`. The first run from that number on to complete is the night. Its start must lie after the last night's, and after the time at which the schedule was set.
Before the leader asks for any scheduled run, it takes the median of the voters' clocks, with up to four other members' if fewer than three voters answer. So one wrong clock, fast or slow, makes no run at all.

**Tried or considered.**
- Comparing local dates. A start that an operator moves to later in the day would then be skipped, and the next run come 45 hours after the last. Comparing the starts keeps that night.
- An operator's reset as the only way out after all clocks were a year ahead. A cluster of one node would make only reruns until somebody noticed. Instead, a last night that the leader has seen stand for 47 hours of its monotonic clock is followed by a night, whatever the date.
- 20 hours in place of 47. All clocks going slow for seconds, late in the evening, would then make two false nights.

**Cost.** One call to each other voter a night. After most clocks were ahead, two or three scheduled runs are reruns, where one was before; their pairs stay new for as long.
If most clocks were slow for over 47 hours, their correction once began an extra night. Now a leader that has seen the dates go back takes a leap forward for a rerun, unless the last night is 20 hours old by its monotonic clock. A leader that started in between cannot know.
Until the cluster version is 3, every scheduled run is a night. One that is open while the version rises is a rerun.

**Test.** `KeptNightsTest`, which drives the leader's own requests. It replaces `RetentionTest`, whose two cases of a fast clock logged the very entries of this bug and demanded the opposite. `WrongClockTest.aLeadersWrongClockStartsNoRunAndDelaysNoNight` has running nodes.

Status: fixed
