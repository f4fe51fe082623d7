# 154. A cluster that lies mostly in one office is verified pair by pair, every night

**Found by** the tester of the core.

**How it showed.** Nine new copies of 50,000 near-copies in one office gave 450,000 candidates and 1.9 MB, on every night.

**Cause.** A pair is passed over only if both ends are crowded, and each of the 50,000 had fewer candidates in one join than make a crowd.

**Fix.** A crowded signature that would be left with 256 pairs makes all its partners crowded, at every step. That loses no pair, since crowded signatures always meet again.

**Considered.** Adding up each signature's candidates over the nights needs a stored count, and would still verify the first night's pairs.

**Cost.** Such a cluster becomes a block with its first copy in another office, so its members travel once.

**Test.** `SignatureJoinTest.aLargeClusterInOneOfficeIsNotVerifiedPairByPair`, and the rule in `BruteForceTable`. The tester's script exits 0.

Status: fixed
