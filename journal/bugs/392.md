# 392. An audit of long records ends a voter with a small heap

**Found by** the fixer of [bug 388](388.md), with its tester's workload.

**How it showed.** `audit --sample 100` on records of 6,000 words ended a voter with 64 MB.

**Cause.** A sample is checked in parts, but their size was fixed, and assumed a larger heap.

**Fix.** The voter sizes the parts by its own heap. It does not know the offices' heaps: one that is smaller than the voter's still needs up to 35 MB for a scan.

**Cost.** If the voter has under 192 MB, offices read their records more often.

**Test.** `LongRecordsAuditTest.aSmallerHeapTakesSmallerParts`, which runs out of heap with the fix taken out.

Status: fixed
