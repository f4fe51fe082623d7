# 2365: With steady joins and absences, no run completes

**Found by.** Ourselves, in [the work on many offices](../many-offices.md).

**How it showed.** With a join and an absence on each of ten nights, none of eight schedules completed a run.

**Causes.** A night with other offices replaces the open ones. The leader also forgets all that absent offices have told it. Mending only the first still completed no run.

**Failed attempt.** The open nights took a newcomer with an empty cutoff, and the leader kept its accounts. Runs then completed, but an office that joined for the second time was taken as empty too: see [2375](2375.md). We undid it.

**Other ways.** Giving the newcomer's present cutoff to old nights would make them wait for its partners, for ever with daily joins. Holding new nights back would stop interim results.
A fix needs proof from the newcomer's own store that it took no write before it joined.

**Test.** The marked one in `JoinDuringAbsenceTest`.

Status: open
