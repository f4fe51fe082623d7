# 378. A posting owner that is short of heap exits

**Found by** trying a lead on real processes.

**How it showed.** Two offices held about 120,000 records of 200 words, at the threshold 0.5. An owner with 128 MB exited, whether the records were duplicates, had millions of rare words, or were mostly at one office.

**Cause.** Nothing counted a task's heap. The documented 2 bytes a posting hold for land records, but a name takes 48, a proposed pair 72 and a guest 120.

**Fix.** A node's tasks count their census, guests, lists, survivors, names and pairs against its heap as they go, each before or while it is allocated (`TaskHeap`). One that does not fit fails with `OVER_LIMIT`, which after two more owners or tries is the run's failure.

**Considered.** An estimate from the cutoffs would refuse before any work, but it knows only the records' bytes, and would refuse runs that fit.

**Cost.** The task is done up to three times before the run fails. The heap that it names is what the task needed so far. A leader of 0.4.0 reports the same words under `INTERNAL`.

The sizes are worked out from the structures, and were not checked at 64 million postings. The order's samples and a round's answers are not counted, so the rule on four stops stays.

**Test.** `OwnerHeapTest`, which fails with the fix taken out. On real processes, all three cases then failed with `OVER_LIMIT` and no exit at 128 MB. The last two completed with 256 MB.

Status: fixed
