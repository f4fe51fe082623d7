# 2650. Checks use heap that a join counts as its own

**Found by** reading the code. No exit was seen: a hub of 128 MB outlived six clerks during a join of 480,000 records, though it refused most of their probes for lack of the run's signatures.

**Cause.** Probes and the building of their indexes each took an eighth of the spare heap, and `OwnerHeap` gave all of it to cells. Sixteen searches at once, and every slice's hits, were not counted at all.

**Fix.** The work room leaves an eighth for probes, up to 1 GB, and half as much for indexes. A probe reserves its most hits before it searches. Slices divide their head's limit, down to 16,384 each.

**Cost.** A join has up to three sixteenths less room. Fewer probes search at once on a small heap, and a slice's answer may be cut sooner. Not timed.

**Test.** None fails without the fix. `StrainedChecksTest` and `SmallOwnerTest` pass with it.

Status: fixed
