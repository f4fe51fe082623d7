# 2961. `sync` stops after a correction by hand, a load of other ids, and a sale

**Found by** the last tester before 0.6.0. It is a regression against 46065827, from the fix of [2861](2861.md), and a wider case of that entry's cost.

**How it showed.** Between two passes, a clerk added one word to `deed/7`, a file was loaded under `owner/`, and row 7 got a quite different text. Each later pass exited 9 with "would replace loaded records of another table", and synced no row. Nothing was lost.

**Cause.** `LoadedRecords.mayInclude` takes any record of no source for loaded if it is older than the end of the office's last load. On a later pass, one unlike record of one compared is enough.

**Fix.** [An id keeps its owner](../one-owner-for-an-id.md) through an edit by hand, so loads play no part.

**Considered.** Each of the first three brings back part of 2861, which loses records.
- Letting a few unlike records through. A growing table meets loaded ids one at a time.
- Trusting records that are newer than the source's last pass. A load between two passes writes such records too.
- Noting each load's prefix. A file's own ids can begin with any source's prefix.
- Noting where each load began as well as where it ended. That would have mended this case, but not [3004](3004.md).

**Test.** `SyncContract.aRowReplacesAnEditByHandWhateverWasLoadedSince`.

Status: fixed
