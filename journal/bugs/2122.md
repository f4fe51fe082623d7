# 2122: An office runs out of heap after a reload

**Found by.** A tester of 46065827. With 256 MB and two million rewritten records, it exited at every try of the run.

**Cause.** `Rewrites` compared all dead versions at once, `Aliases` was copied whole, and `Places.placesOf` built two hash tables.

**Fix.** Dead versions are compared in pieces of an eighth of the heap. Aliases lie in chunks on disk (2123). `placesOf` fills one array.

**Cost.** Each piece reads the new versions again, 20 times at most. Arrays of 8 bytes for each dead version remain. Not timed.

**Test.** `AliasesTest.aReloadIsComparedInASmallHeap`. The tester's script and its control pass.

**What stays.** The tester of this fix loaded 200,000 records three times into an office with 80 MB. It exited in the third run, which completed after a restart. With 128 MB it held. The cause is not known, and no test shows it yet.

Status: open
