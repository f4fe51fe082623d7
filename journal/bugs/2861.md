# 2861. `sync` replaces another table's loaded records

**Found by** the tester of the clients, on 03db51f4.

**How it showed.** A synced table grew into the ids of ten loaded owners. The pass replaced five and exited 0, and later deleted one with its row. It also replaced a clerk's correction, which the manual said it leaves alone.

**Cause.** A pass checked only for other sources' records. The clerk's case is the released design, and the manual's sentence was wrong.

**Fix.** At first a pass compared its rows with the records that a load might have written, and refused if they looked like another table's. That let [3004](3004.md) through, and caused [2961](2961.md). Now [an id has one owner](../one-owner-for-an-id.md).

**Test.** `SyncContract.aTableThatGrowsIntoOthersRecordsLeavesThemAlone`.

Status: fixed
