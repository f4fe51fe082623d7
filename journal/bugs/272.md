# 272. An erasure is called complete while a voter of 0.4.0 keeps its notes

**Found by** trying a tester's lead on real nodes of both releases.

**How it showed.** With one of three voters upgraded, an erasure through it answered 200. The note was still in the two others' run logs.

**Cause.** The rest of [118](118.md). A voter of 0.4.0 answers the sweep without dropping its entries. And once a record's words were erased, a repeat took it for unknown and did nothing.

**Fix.** If the record was ever judged, the receipt names each voter that is not upgraded. A repeat for such a record has the voters drop their entries, and fails no run.

**Cost.** Such an erasure exits 5 until the voters are upgraded. One that a voter of 0.4.0 drives still exits 0, so the changelog says to repeat it.

**Test.** Two in `EraserTest`. On real nodes the receipt was a 207 that named both voters, and after their upgrade a repeat was complete and left no note.

Status: fixed
