# 24. A restored voter overwrote its logged position

- **Found by:** the tester of stored state.
- **How it showed:** A voter was restored from an older backup while there was no leader, and took writes. Later runs were complete without a lost record.
- **Cause:** The voter compared the report with its own, empty copy of the log, and the entry carried no precondition.
- **Fix:** The entry names the position that each report follows, and `LogState` leaves out a report that follows another. Until the second cluster version, entries are applied as 0.4.0 does, and the voter checks on a confirmed read first.
- **Cost:** About 20 bytes of JSON a report, and a second entry while a node of 0.4.0 remains. A voter that still runs 0.4.0 keeps the bug for the reports that it takes.
- **Test:** `LodgedPositionsTest.aReportThatFollowsAnotherPosition…`, which also shows the old behaviour under the first version.
- **Script:** Holds.

Status: fixed
