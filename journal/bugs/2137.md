# 2137: Lost segments are not copied again after the head's restart

**Found by.** A tester of 46065827.

**How it showed.** A sliced cell's head restarted between runs, and another hub then came back empty. After 200 s two segments still had one copy, and `status` did not say so.

**Cause.** The regular check is part of a cell's `CellWorker`, which only an assignment starts. The leader sends those only during a run.

**Fix.** None tried yet. Something must take the check up again after a restart, without letting a replaced head move segments.

**Test.** `SlicedCellTest.soIsItOnceTheHeadHasRestarted` is marked as expected to fail. The test before it is the same case without that restart.

Status: open
