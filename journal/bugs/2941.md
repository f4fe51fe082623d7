# 2941: Under a stricter threshold, erasing a record's last partner did not fix it

**Found by.** The tester of the fix of 2628.

**How it showed.** Three records are confirmed, and a threshold parts them. One is corrected, and later a second is erased. The third stayed in no list. A deletion fixed it.

**Cause.** An erasure reaches the earlier cutoff too, so `LaterEdits` saw no change. It made up for that only if all the record's partners were absent.

**Fix.** One absent partner is enough, if all the partners' offices are there and the record matches none of the rest under the confirmed rules.

**Test.** `ShrunkClustersTest.theErasureOfItsLastPartnerFixesARecordWhoseOtherWasCorrected` failed before the fix.

Status: fixed
