# 232. An erasure restarted the 30 days after which dead versions go

- **Found by:** a lead from reading the code.
- **How it showed:** Not seen on real processes. By the code, dead versions could stay for good in a quiet office.
- **Cause:** The wait was counted from the birth time of the log's file. An erasure, a repair or a restore makes a new file, and some file systems give the time of the last write instead.
- **Fix:** The store notes in `droppable-since` when it first had versions that it could drop (`OverdueClock`).
- **Cost:** The wait begins anew once, at the upgrade.
- **Test:** `ErasureTest.aFewDeadVersionsGoAfterThirtyDays…`. The test fails with the fix taken out.
- **Script:** None.

Status: fixed
