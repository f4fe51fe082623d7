# 390. Under postings, long ids are not counted against the leader's heap

**Found by** the tester of limits, by reading the code. It was not shown on real processes.

**Cause.** The leader counted each pair as if its ids were UUIDs, and then fetched ids of up to 256 bytes.

**Fix.** It counts three bytes for each character beyond a UUID's as the ids arrive, and fails the run with `OVER_LIMIT`. The factor is worked out from the copies, and was not measured.

**Cost.** One addition for each id.

**Test.** `OwnerHeapTest.theLeaderCountsLongIds`, which fails with the fix taken out.

Status: fixed
