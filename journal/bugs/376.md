# 376. With many offices, questions about crowded records end the owner

**Found by** trying a tester's lead on real processes.

**How it showed.** A hundred offices each held 500 near-copies of 800 words. An owner with 128 MB ran out of heap in the first run. With 40 offices it did not.

**Cause.** Every office was asked about up to 400,000 tokens of crowded records at once, and the owner held the signatures of all those rounds. It also read 8,192 signatures for each before it looked at their sizes.

**Fix.** The offices share a tenth of the heap for those rounds, as they do for whole token sets since [bug 299](299.md). Signatures are read in growing parts.

**Cost.** More rounds, with many offices and a small heap.

**Test.** `BoundedJoinTest.officesShareTheOwnersHeapForTheirCrowdedRecords`, which fails with the fix taken out. The same hundred offices then completed their run in 90 s, on a loaded machine.

Status: fixed
