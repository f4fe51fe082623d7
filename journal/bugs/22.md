# 22. A rollback of both disks lost acknowledged writes unseen

- **Found by:** the tester of the known bugs.
- **How it showed:** Both disks of a connected office went back 30 s after five writes, and the next run was complete without them.
- **Cause:** The office told the voters its position 45 to 65 s after a write.
- **Fix:** It tells them before the acknowledgement. [Lodging positions](../lodging-positions.md) has the design, and shows why an office that is cut off has no fix. Through a voter of 0.4.0, which gathers for 10 s, writes do not wait.
- **Cost:** A lone single write went from 6 to 20 ms on a busy machine, and costs 2.4 KB. The same page has the rest.
- **Test:** `ReportedWritesTest`, and `LodgedPositionsTest.theLossOfAWriteIsNoticedFromItsAcknowledgementOn…`, which need the new call and so were not run without the fix.
- **Script:** Holds. On real processes, a rollback just after one write was also refused while one node still ran 0.4.0, and writes went on at each step of the upgrade.

Status: fixed
