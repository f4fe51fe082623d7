# 336. Two erasures at two voters leave a wrong count of gone pairs

**Found by** reading the code, from a lead on overlapping erasures.

**How it showed.** One record was only in the first night, and another only in the second. Both receipts were complete, and the second night still counted the first record's pair as gone.

**Cause.** The log refuses a replacement if that run's result has changed, but not if the night before has. The slower erasure logged counts against a result that was gone by then.

**Fix.** An erasure counts again for as long as the log holds a result that it has neither seen nor made. That also covers a run which is published meanwhile, so the special case for it is gone.

**Tried and failed.** Counting until nothing is left to change costs every erasure a pass, and would never end under `ErasureBitesTest`, which cuts the replacement out.

**Cost.** One more comparison of the held nights, only where erasures overlap.

**Test.** `OverlappingErasureTest.twoErasuresInTwoNightsLeaveTheCountsExact`. It failed before the fix. There is no script, and it was not tried on real processes.

Status: fixed
