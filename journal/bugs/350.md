# 350. `voter restore` forgot an accepted loss, if the backup had no position of that office

**Found by** the tester of the operator's tools.

**How it showed.** No later run stated the loss.

**Cause.** The rest of [164](164.md). With no position logged, the office passed its check, and lodged a position of its later incarnation as its first.

**Fix.** No position counts as incarnation 0, so the losses are logged again. Until then the office gives no cutoff and lodges nothing.

**Cost.** Voters that begin empty, with no backup, state the offices' earlier losses too.

**Test.** `LostVotersTest.alsoIfTheBackupKnowsOfNoWriteAtTheOffice` failed before the fix. The script exits 0.

Status: fixed
