# 327. `load` undoes changes that are made while it waits for another node

**Found by** the tester of the clients.

**How it showed.** While `load` waited 6 s for a frozen voter, a correction and a deletion at a healthy office were acknowledged, and then undone with exit 0.

**Cause.** The fix of [296](296.md) looked at the offices only once all their addresses were known.

**Fix.** The store remembers its recent sequence numbers by time, and `load` asks for that of its own start. So no wait before the look counts.

**Tried or considered.** Asking all nodes at once leaves the wait where an address comes from the voters.

**Limits.** The start is that of the load, not of its JVM, and is good to about 100 ms. A node that restarts before the look, or runs 0.4.0, gives a later number.

**Cost.** One more request for each office, and up to 10,000 samples in a node's heap.

**Test.** `LoadGuardsTest.aCorrectionOutlastsALoadThatHadBegun...`, which fails with the fix taken out, and `WriteGuardTest.aPastSequenceNumber...`. The tester's script exits 0, also with `--readme`.

Status: fixed
