# 388. Clusters of long records that were filed over several nights end the voter

**Found by** the tester of limits. Release 0.4.0 has no heap checks at all.

**How it showed.** Eight nights each added 20 clusters of a text of 6,000 words. The ninth had no change, and a voter with 64 MB exited at every try. So did one with 80 MB, when a night added one copy to each cluster.

**Cause.** Segments were cut, compacted and checked against the heap by their number of records. Words, long ids and listed pairs did not count. A night also held the pivot of every block that gained a member, and under signatures each office's own text of that block too.

**Fix.**
- `SegmentHeap` weighs records, ids, pairs and blocks. Every voter checks that weight before it rewrites or compacts clusters.
- At cluster version 2, changes are cut and segments are compacted by weight. At version 1 both go by records, as in 0.4.0, and the leader leaves out a compaction that would outweigh a segment. The option for that is an old one.
- A published pivot is read again when the heap has no room for it (`StoredPivot`), and `TokenSets` does not copy it.
- The leader restates a few members around their block's pivot, and counts the words of a sample that has none yet.
- A large block is no longer copied twice on its way into its file.

**Tried and failed.** Weighing alone left the second form, which ran out while it fetched members. Four times a block's text, as limits.md had it, was too little: one cluster with 30 MB of words still ended a voter with 128 MB. It is counted five times now.

**Cost.** Segments of long records are smaller, so there are more. One that outweighs a whole segment is not compacted. Touched blocks are read once more, to weigh them. At version 1, a night that touches more than the heap holds fails with `OVER_LIMIT` instead of being cut. The sizes in `SegmentHeap.ofShare` are part of the format of updates.

**Test.** `LongClustersTest`, and the case of a long record in `MemberFetchTest`. All fail with the fix taken out. The tester's script exits 0, and its second form completes.

Status: fixed
