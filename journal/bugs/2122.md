# 2122: An office runs out of heap after a reload

**Found by.** A tester of 46065827. With 256 MB and two million rewritten records, it exited at every try of the run.

**Cause.** `Rewrites` compared all dead versions at once, `Aliases` was copied whole, and `Places.placesOf` built two hash tables.

**Fix.** Dead versions are compared in pieces of an eighth of the heap. Aliases lie in chunks on disk (2123). `placesOf` fills one array.

**Cost.** Each piece reads the new versions again, 20 times at most. Arrays of 8 bytes for each dead version remain. Not timed.

**Test.** `AliasesTest.aReloadIsComparedInASmallHeap`. The tester's script and its control pass.

## The remainder

The tester of that fix loaded 200,000 records three times into an office with 80 MB, which exited in the third run. That did not repeat here in one try, but it did with 64 MB.

**Cause.** A heap dump had 48 MB alive: 17 in the store's index, 9 in `Rewrites`, 6 in aliases, and most of the rest fixed. Large arrays took 44 of the 64 regions, many of them half empty. Nothing bounded the index, which grew by doubling, and a compaction built a second.

**Fix.** The index is in small pages and shards. A log's generations share one `VersionIndex`, which drops old deaths when their last reader has closed. `StoreHeap` refuses writes while a run and a compaction still fit. `OwnerHeap` counts the real index. Pieces and chunks of aliases are half as long.

With 64 MB, four loads and their runs now complete, and the fifth load is refused.

**Cost.** A full office refuses writes, where it used to exit later. A reload's new versions are read up to twice as often. Not timed.

**Test.** `StoreHeapTest`, of which two cases ran out of heap before.

Status: fixed
