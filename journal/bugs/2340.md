# 2340. An accepted loss is forgotten when office and voters are both restored

**Found by** the tester of recorded histories, with real processes.

**How it shows.** The voters' backup is from before the loss, and the office's from after it. The office asks that a loss be accepted again, and results then state one of no writes.

**Cause.** `KnownLosses` is on the office's two disks, but not in its backup.

**Not tried yet.** The backup could carry it, as it does the sources.

**Test.** `UnconfirmedWritesTest.anAcceptedLossOutlastsARestoreOfBothTheOfficeAndTheVoters` is expected to fail.

Status: open
