# 3856. During the upgrade, 0.6.0's `sync` replaced loaded records

**Found by** the tester of the fix of [3004](3004.md). It was in no release.

**How it showed.** The node was upgraded, and its `sync` not yet. The table grew into the ids of ten loaded records, and the pass replaced them all, with exit 0.

**Cause.** The fix took `loaded_until` out of the API, since the new `sync` does not read it. The old one took its absence for an office without loads.

**Fix.** The field is back, as 0.6.0's reference has it.

**Test.** `SourceEndpointsTest.anOfficeSaysHowFarItsLoadsReach`.

Status: fixed
