# 2211. A loss that an office had found was noted on one disk only

**Found by** an earlier [reading of the recovery code](../leads-recovery.md).

**How it showed.** With the data disk replaced, the note was gone. Had the run log gone back too, nothing would have remembered the loss.

**Cause.** `PendingCheck` wrote only to the data folder.

**Fix.** It writes to both disks.

**Cost.** None.

**Test.** `WitnessCheckTest.aLossThatWasFoundOutlastsTheDataDisk`.

Status: fixed
