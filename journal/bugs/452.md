# 452. An owner that is short of heap exits, and its batches are sent again

**How it showed.** An owner with 128 MB and 4 million records exited about every 13 s. Each time the offices resent 0.5% of the data, and the run failed without naming the heap.

**Cause.** Each part took its own fraction of the whole heap, and the fractions added up to more than one. In a heap dump the search held 80 MB where it had been given 49, beside 13 MB of
arriving messages and the 22 MB of an idle node with its own records. Pages that had arrived waited on the heap, and died with the process. Other things were not counted at all:
the chunks' index, a join's pairs and crowded ids, the crowded ids that await an answer, deaths, blocks' members and coded findings.

**Fix.** See [segments](../segments.md). `OwnerHeap` divides what the node's other duties leave. Indexes, searches and candidates adapt to their rooms. What cannot adapt is counted before it
is allocated, and the owner then names the heap that it needs and waits. Pages go to an `Inbox` on disk as they arrive.

Found on the way, by reading: a later step's table was not synced while it was under a megabyte, however large the cell. Its loss in a power cut would have had the whole cell sent again.
All steps are now synced once the first is that large. No test shows this, since simulated power cuts do not reach those files.

**What else was thought of.** Catching `OutOfMemoryError` is no option, since any thread may be the one that meets it.

**Cost.** A page is written and read once more. A heap under 32 MB a core joins on fewer threads.

**Test.** `SmallOwnerTest`, `SegmentedJoinTest` and `InboxTest`. On real processes, the same 4 million records completed with no exit and moved 1.87% of the data. That took 268 s on a machine with a load of 70.

Status: fixed
