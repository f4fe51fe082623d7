# 150. Candidates that wait for an absent office hold up the pairs of offices that are up

**Found by** the check of the known issues.

**How it showed.** With 120,000 candidates for an absent office, an owner with 256 MB verified none of 50 later pairs between two offices that were up.

**Cause.** Verification has room for a tenth of the heap, and pairs that wait for an absent office never left it.

**Fix.** When it is full and no office that is up has anything to add, its pairs move to disk with their answers (`DeferredPairs`). They come back when the office answers a round, which may be empty. An erasure or a new base rewrites them.

Whole token sets, which an owner fetches while a partner is away, were not bounded at all. They now have another tenth. Past that, waiting pairs are deferred at once, and only the partners of the sets at hand are asked about.

**Cost.** The join's manifest has version 2, so a node that goes back to 0.4.0 makes its working files again, instead of losing deferred pairs.

**Test.** `ManyCandidatesTest.pairsThatWaitForAnAbsentOfficeLeaveRoomForOthers`, and `PairVerifierTest` in little room. The tester's script exits 0.

Status: fixed
