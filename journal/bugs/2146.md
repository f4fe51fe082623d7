# 2146: A night waits for the leader's slow clock

**Found by.** A tester of 46065827.

**How it showed.** Of three voters, the leader's clock was 40 minutes slow. A minute after its time, the night had not begun.

**Cause.** The leader compared clocks only when its own said that a night was due.

**Fix.** With a schedule and at least three voters, the leader also compares them once a minute. A slow clock then delays a night by about a minute at most.
What stays: a sole voter whose clock is slow still begins the night late. It would have to call idle offices regularly.

**Cost.** One small call to each voter a minute, and to up to four other members while fewer than three voters answer. A silent one holds the coordinator up for 3 s each time, or 20 s if none of those asked answers. A run under way goes on meanwhile.

**Test.** `WrongClockTest.aNightBeginsThoughTheLeadersClockHasNotReachedIt`. For what stays, `soDoesItIfTheLeaderIsTheOnlyVoter` is marked as expected to fail.

Status: open
