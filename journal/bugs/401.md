# 401. Many ordinary clusters end a leader

**Found by** the tester of the fixes for heaps. Release 0.4.0 has it too.

**How it showed.** With 2,000 clusters of 60 records, a voter that the launcher started with 80 MB ran out of heap, three times of three. So did one with 128 MB and 3,600 clusters.
Later so did one with 256 MB and 11,000 clusters, and one with 128 MB and a single cluster of 350,000.

**Cause.** The leader counted a block's new member at 250 bytes, which is what building its segment takes. Heap dumps showed that it also holds each member as it arrived, with its id, words and bookkeeping:
about 470 bytes before any segment is begun. A member's id, and the tokens that it lacks, were not counted at all. Under postings, the members' words were not added to the pairs' count.

**Wrong guess.** That the margin was too thin for the default collector, and only on very small heaps. The count was short in proportion to the members, so no heap was safe.

**Fix.** A new member counts as 800 bytes, and more for a long id, or for many own or missing words. The leader no longer copies each member for the delta, keeps its words in a list with room to grow, or copies them while it codes the update.

**Failed attempt.** With that last copy still made, one cluster of 150,000 with UUIDs and two own words each passed the new count and ended a voter of 128 MB.

**Considered.** Holding members in code would admit more of them, but changes both protocols and the delta. `ResultHeap.RECORD_BYTES` stays, since it is part of the format of updates.

**Cost.** The count allows for UUIDs, an own word, one large cluster and a quarter of the heap for other work. So some runs that just fitted now fail and name the heap: 7,500 clusters of 60 had passed with 256 MB. A gigabyte admits about 1.3 million new members in a run.

**Test.** `SmallVoterHeapTest` publishes as many members as the count admits in 80 MB, and ran out of heap before. On real processes the first two cases now fail with `OVER_LIMIT`, and 1,200 clusters completed in 80 MB. So did single clusters near the limit of 128 MB, under both protocols.

Second readers found the changed figures of `BoundedJoinTest` and `MemberFetchTest` as strict as before.

Status: fixed
