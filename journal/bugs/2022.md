# 2022. A check answered as of a run that a restore had lost

**Found by** a tester of 46065827, with real processes.

**How it showed.** It called itself whole, with no partners, and named a run that no longer existed.

**Cause.** An office kept what it knew of the newest run for ten minutes, unless it heard of a higher one.

**Fix.** It keeps that only within one epoch of the roster.

**Cost.** One fetch after each epoch. If no voter answers that, the check is refused.

**Test.** `ForgottenRostersTest.aCheckDoesNotAnswerAsOfARunThatARestoreHasLost`.

Status: fixed
