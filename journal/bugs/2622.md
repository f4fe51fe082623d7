# 2622: Erasing a former pair's notes wiped its cluster's

**Found by.** The tester of clients.

**How it showed.** Two records were no longer a pair, but a third kept them in one cluster. Erasing their notes erased that cluster's too.

**Cause.** The fix of [2467](2467.md) spared a larger cluster only if the two were a direct pair in it.

**Fix.** It spares any that has both.

**Cost.** None.

**Test.** `NoteErasureTest.aClusterKeepsItsNoteThoughTheTwoRecordsInItAreNoLongerAPair` failed before the fix.

Status: fixed
