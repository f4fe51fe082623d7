# 363. An erasure that outlasts the kept runs blanks a newer record's note

**Found by** the tester of the operator's tools.

**How it showed.** During a slow erasure under `--keep-runs 2`, the id was written anew, paired and judged, and two more runs completed. The note was erased.

**Cause.** The fix of [302](302.md) told newer runs by their cutoffs, which a run loses once it is no longer kept. By the code, the night before the kept runs lost the newer record's pairs in the same way.

**Fix.** An erasure notes the newest run's number after its deletion. A complete run with a higher one is newer, unless the office has lost records since.

**Cost.** One more confirmed read of the run log. A run that was asked for before the deletion and cut after it was still taken for older, once it was no longer kept: see [409](409.md).

**Test.** `WaitingErasureTest.aNoteOnALaterRecordOutlastsTheErasureThatTakesTheEarlierNote`, which failed before the fix with two and three later runs. The tester's script exits 0.

Status: fixed
