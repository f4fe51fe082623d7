# 404. Writes that an office took while cut off passed for lost ones, if its data disk was lost afterwards

**Found by** reading the fix of [345](345.md), and shown with real nodes in one JVM.

**How it showed.** The store came back from the mirror, and the accepted loss counted a write that had taken a lost one's number as surviving.

**Cause.** The file `confirmed-writes` was only on the data disk.

**Fix.** It is in the mirror too.

**Cost.** A second small synced write when an office begins to write without the voters.

**Test.** `UnconfirmedWritesTest.alsoIfTheDataDiskIsLostAfterwards` failed before the fix.

Status: fixed
