# 2019. A create that was given up brings a deleted record back

**Found by** a tester of 46065827.

**How it showed.** It arrived after 61,000 other deletions and five runs, and got 200.

**Cause.** Compaction had dropped the tombstone, and an id without one counted as new.

**Fix.** Once compaction keeps as many tombstones as it may, every create takes a fencing token. A client that has given up cannot answer the 428.

**Tried or considered.** A Bloom filter of the dropped ids would spare most of those calls, but grows for ever, and needs a new kind of frame.

**Cost.** At such an office, a client without a token needs a second call. The commands always send one.

**Test.** `OnlyCreatesTest.onceADeletionIsForgottenEachCreateTakesAToken`, which replaces a test that the create goes through.

Status: fixed
