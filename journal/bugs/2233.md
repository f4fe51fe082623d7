# 2233. The erasure of a deleted record does not stop a load that is under way

**Found by** fixing 2064.

**How it showed.** A record is deleted, a load that has its id begins, and the record is erased. The load then creates it. Only the store was tried.

**Cause.** An erasure logs no deletion of an id that is deleted already, so the load's guard sees only the earlier one.

**Tried or considered.** Logging one unless a deletion has followed the erasure's first request. The store's tests passed, but the recorded histories cannot place a write that no client numbered, and `ErasureBitesTest` failed.

**Left.** All of it. The histories must first learn of such writes.

**Test.** `OnlyCreatesTest.theErasureOfADeletedRecordStopsAWriteThatLookedBeforeIt` is expected to fail.

Status: open
