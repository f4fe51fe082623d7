# 155. A later run that fails while an older one waits makes offices send all their signatures again

**Found by** the tester of the core.

**How it showed.** 450 new records of 75,000 cost 353 KB of signatures, nearly a first run's.

**Cause.** The leader named the chains' hashes only for the open runs. An owner that had the failed run's batches took the earlier hash for another chain's.

**Fix.** The leader names the hashes of every cut that the office has stated, from the first open run on. No message changes.

**Considered.** An owner could accept any hash that it has passed. But an office with an old `work` folder would then never be able to answer it.

**Cost.** None. By the code, a voter that leads again with statements from before another leader's failed run can still cause one such resending.

**Test.** `SignatureJoinTest.aLaterRunThatFailsCostsNoSignatures`. The tester's script exits 0.

Status: fixed
