# 397. After `voter trust`, an erasure passes over a former voter that joined in the lost entries

**Found by** the tester of the fixes to access and erasure.

**How it showed.** A new office replaced a voter. The other voters went back to snapshots from before, and were trusted. The office joined again, and was down during an erasure. That exited 0, and its run log had the note.

**Cause.** The fix of [369](369.md) marked only the members of the surviving roster.

**Fix.** The log keeps one lasting mark instead. With it every present member counts as a possible former voter or owner, as after a restore ([349](349.md)).

**Cost.** In such a cluster an erasure also exits 5 while an office is away that joined later. The limits of 369 remain.

**Test.** `LogStateTest.evenOneThatJoinedInThoseEntriesAndJoinsAgain`, which failed before the fix. The tester's script exits 0.

Status: fixed
