# 8. An interim result drops a published pair after one office has lost `work`

**Found by** the check of the known issues.

**How it showed.** With one office away and the other afresh, their published pair was missing. So were all published pairs of the office that is afresh in a cell whose owner was away.

**Cause.** All of the base's records of an office that is afresh were dropped, and the absent office or owner could not verify the pairs again.

**Fix.** Before an interim result, the leader sends such an office the ids of its published records. It compares each with the base's cutoff, and answers with the new name of those that are unchanged (`SuccessorFetcher`).
The interim result keeps them under their old names, with their pairs and blocks (`BaseNames`). An office that has not answered, as one of 0.4.0 never does, is taken as of the base and named as lacking. Complete runs are built as before.

After an accepted loss that reaches below the base's cutoff, there is nothing to compare with. A record then counts as unchanged only if it still is the very write that the base names, and a lost write takes its pairs with it.

**Tried or considered.**
- Keeping the pairs with every office that the result lacks gave false pairs, which `OverlappingRunsTest` caught.
- Keeping only those with offices that gave no cutoff was sound, but missed an office that left during the run, and any accepted loss.
- Taking every office that is afresh as of the base needs no message, but lets an absent owner delay that office's new pairs in the other cells.

**Cost.** The ids of that office's published records travel once, compressed, and only if the run has to wait. Not measured.

**Test.** `AfreshInterimTest`. Its case of a partner that leaves after its cutoff was expected to fail before, and did. `InterimChecker` no longer excuses lost work. `known_W3_interim_drops_a_published_pair` exits 0.

Status: fixed
