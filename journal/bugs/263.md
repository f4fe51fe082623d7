# 263. The token census fails every cutoff after 2^31 writes

**Found by** reading the code, from a tester's lead. No office has made so many writes.

**Cause.** `TokenCensus` kept the records without tokens in one `BitSet`, by sequence number. That throws above 2^31, and takes up to 256 MB before, where the limits allow 2^36 writes.

**Fix.** The bits are in pages of 65,536 (`SequenceSet`). A census of 0.4.0 is read as one long page.

**Cost.** A node that goes back to 0.4.0 counts too few such records, until its rules change.

**Test.** `SequenceSetTest`, of the new class. The test fails with the fix taken out, that is with one `BitSet` for all numbers. No test takes a whole office to 2^31 writes.

Status: fixed
