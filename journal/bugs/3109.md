# 3109: A slow hub keeps its cell

**Found by.** A tester of 0.6.0, who let the owner run for 50 ms in every 500. Runs took four to five times as long beside an idle standby, and nothing named the hub. Answers stayed exact.

**Cause.** Only silence or failure moves a cell.

**Done.** `status` names a hub that stood still for 70% of the last 15 s (`StarvationWatch`). It goes by how late a sleeping thread wakes, and leaves out collections, so neither a large cell nor a busy machine counts. It does not see slow cores or a slow disk, and a quota shows only if it stops the process for long at a time.

**Why the cell does not move.** No measure that was considered is sound yet. None but the first was built.

| Measure | Flaw |
|---|---|
| Standing still | A hub's own work can cause it, by swapping. Its idle standby looks well until it has the cell, which would then come back |
| The run's time against the estimate, or against other cells | A crowded cell is slow on any hub |
| A fixed piece of work on head and standby between runs | The likeliest. It compares like with like, but needs a cell's trial of each hub kept in the run log, so that no cell returns, and a test of the disk too |

**Test.** `StandbysTest.aSlowHeadLosesItsCell` is expected to fail.

Status: open
