# 302. An erasure that waits takes a later record's pairs and notes

**Found by** the tester of the fixes to writes and erasure. The pairs were also found by reading.

**How it showed.** An erasure answered 202 and waited behind another. The id was written anew, paired in a run, and judged. The erasure then took that pair out of the run, and erased the note.

**Cause.** The bound of [239](239.md) guarded only the store. Results and notes went by the id, as things stood when the erasure got its turn, which that fix had put after the deletion.

**Fix.** The erasure spares the complete runs whose cutoffs follow its deletion, and the words that were given on them. The notes that are there already go before it waits, since a history can only be blanked whole.

**Cost.** One more pass over the verdicts. A note on the newer record still goes if the same pair has an older note that was not yet erased.

**Test.** Two in `WaitingErasureTest`. That of the pairs failed without the fix, and that of the notes fails with the fix taken out. The tester's script exits 0.

Status: fixed
