# 2154: A withdrawn link's note outlasts an erasure

**Found by.** A tester of 46065827.

**How it showed.** A linked record was deleted, and its link withdrawn. Erasing it much later left the note in every voter's run log.

**Cause.** For an id that nothing knew any more, old entries were dropped only if it had been judged.

**Fix.** Every erasure has the voters drop them.

**Cost.** A snapshot on each voter, also for a mistyped id.

**Test.** `EntityFaultsTest.theNoteOfAWithdrawnLinkGoesWithARecordThatIsLongGone`.

**Script.** The voters now trim that note away before the erasure, so our copy first makes runs that put it into the second log file. It still fails on 46065827.

Status: fixed
