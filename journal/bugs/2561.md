# 2561. An office at its heap's limit refused erasures

**Found by** reading the code, and shown on a store with 48 MB of heap.

**How it showed.** The store was filled, and records were deleted until that was refused too. An erasure's deletion then got `OVER_LIMIT`.

**Cause.** Erasures shared their reserve with ordinary deletions, which take heap until a run has passed them.

**Fix.** An erasure is never refused for heap. It is one change, and ends in a compaction.

**Considered.** Admitting all deletions. Millions of them would end the node, and again at each start. Their refusal loses nothing, and says what to do.

**Test.** `StoreHeapTest.soDoesOneThatRefusesDeletions` failed before.

Status: fixed
