# 2207. A conditional write undoes a write of the same text

**Found by** the tester of histories.

**How it showed.** One client read the position, another saved a record as it stood, and the first then deleted it under `after` and `mark`, with 200.

**Cause.** A write that changed nothing was not logged, so the guard saw the old version.

**Fix.** The log notes such a save as a *touch*, in a frame that takes no sequence number. A mark names the last touch that its client saw, and a write under it leaves alone a record with a later one. Compaction keeps the touches of live versions.

**Tried or considered.** A new version would make a program that sends all its records every night resend all signatures. A claim for each would move the position, which `load` and users read as a sign of change. Memory alone would have to void every mark at a restart.
At first, a touch after a restore kept a later backup from continuing the log, which `BranchesTest` showed. A tail of touches now yields to the other copy.

**Cost.** Such a save waits for the disk, and takes about 5 bytes of log and 10 to 15 of heap for each record. Touches are logged from cluster version 4 on, since no earlier release can read them.
Witnesses do not hear of them, so a rollback of both disks that loses nothing but touches shows only to a mark that has seen them.

**Test.** `ConditionalWriteTest.aSaveOfTheSameText...`, seen to fail without the fix, and `OnlyCreatesTest.aWriteOfTheSameText...`. The model of `SyncModelTest` had the bug too, and now spares such records.

Status: fixed
