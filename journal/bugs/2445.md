# 2445. An office that is full to its limit runs out of heap in a run

**Found by** the tester of the hubs' fixes, twice.

**How it showed.** After refusing writes, an office exited in the next run: with 96 MB and 500,000 replaced records, and at every try with 128 MB and 6.2 million new ones.

**Cause.** The reports blamed `StoreHeap`'s reserve, but the first case's stack was in `BatchCode.encode`. `BatchWriter` bounded only the ranks that wait, and coding takes several arrays by the row, so short records made huge batches. Two lists of the dead also stayed in reach during the signing.

**Fix.** At most one signature waits for each KB of heap, and those lists are dropped first. Both scripts and their controls pass.

**Cost.** Short records in a small heap make more batches. Their bytes were not measured, and the 80 bytes for a row are an estimate from the code.

**Test.** `BatchWriterTest`, which ran out of heap before.

Status: fixed
