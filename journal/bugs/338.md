# 338. An erasure ends that of a later record under its id

**Found by** reading the code, from a lead on overlapping erasures.

**How it showed.** While one erasure was slow, the id was written anew, paired in a run, and erased at another voter, which missed a node. The first then ended. A repeat of the second took the id for unknown, and was complete without that node.

**Cause.** The log keeps one mark for an id's open erasures, and any complete one removed it. An erasure also read its last run from that mark, and would have rewritten no result if it had just gone.

**Fix.** An erasure leaves a mark that was set after a later run, and reads its last run from the runs.

**Cost.** None: both are local reads. The mark is read just before the entry that removes it, which left [408](408.md).

**Test.** `OverlappingErasureTest.anErasureDoesNotEndThatOfALaterRecordUnderItsId`. It failed before the fix. There is no script.

Status: fixed
