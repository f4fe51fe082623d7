# 2146: A night waits for the leader's slow clock

**Found by.** A tester of 46065827.

**How it showed.** Of three voters, the leader's clock was 40 minutes slow. A minute after its time, the night had not begun.

**Cause.** The leader compared clocks only when its own said that a night was due.

**Fix.** With a schedule, the leader also compares them once a minute. A slow clock then delays a night by about a minute at most. A first version left out a sole voter, to spare idle offices.

**Cost.** One small call to each voter a minute, and to other members while fewer than three clocks are known: two offices, for a sole voter. Each silent one may hold the coordinator up for 3 s. A run under way goes on meanwhile.

**Test.** `WrongClockTest.aNightBeginsThoughTheLeadersClockHasNotReachedIt` and `soDoesItIfTheLeaderIsTheOnlyVoter`, which failed before. The latter now awaits the night, and times nothing.

Status: fixed
