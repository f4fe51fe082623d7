# 2365: With steady joins and absences, no run completes

**Found by.** Ourselves, in [the work on many offices](../many-offices.md).

**How it showed.** With a join and an absence on each of ten nights, none of eight schedules completed a run.

**Causes.** A night with other offices replaced the open ones. The leader also forgot all that absent offices had told it. Mending only the first still completed no run.

**Fix.** An office takes no write before it is a member, so the open nights take a newcomer with an empty cutoff. It has no pair in them, and they need nobody else again. The leader keeps its accounts, and only asks the owners for their findings anew.
Giving the newcomer's present cutoff to old nights would have made them wait for its partners, for ever with daily joins. Holding new nights back would have stopped interim results.

**What still replaces the open nights.** A change of settings, which includes a column map for the newcomer, and a newcomer that has accepted a loss. One whose store has dropped its early history fails them. After a retirement, the leader must hear every office once more.

**Cost.** It needs cluster version 4. Older runs list the newcomer with no records, and need one answer from it.

**Test.** `RollingAbsencesTest` with daily joins holds every run and interim result to brute force. `JoinDuringAbsenceTest` has the run log too. Both failed before.

Status: fixed
