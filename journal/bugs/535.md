# 535. A run is said to fetch ids while its owner has yet to join

**How it showed.** A first run of 4 million records over slow links spent "238 s" in the phase `ids`, and one failed with "The deadline passed in the phase 'ids'. office-0003 is joining cell 0: 1%."

**Cause.** The leader took any owner that waits for one that has decided. An owner also waits for an office that is away, or whose next page is slow to come. A run's phase never goes back.

**Fix.** An owner counts as done only once it has decided the oldest open run.

**Cost.** None.

**Test.** `SignatureJoinTest.aRunIsNotSaidToFetchIdsWhileAnOwnerStillAwaitsSignatures`.

Status: fixed
