# 2137: Lost segments are not copied again after the head's restart

**Found by.** A tester of 46065827.

**How it showed.** A sliced cell's head restarted between runs, and another hub then came back empty. After 200 s two segments still had one copy, and `status` did not say so.

**Cause.** The regular check is part of a cell's `CellWorker`, which only an assignment starts. The leader sends those only during a run.

**Fix.** Every 15 minutes a hub asks the voters which cells it heads (`CopyWatch`). For one without a worker, `SegmentRepair` makes the missing copies, also after an erasure.
It only adds copies, so a head that was replaced, or whose disk is old, can do no harm. Before each step a quorum confirms that no run or erasure is open, and a later erasure voids its tickets. `status` [names segments with one copy](2138.md).
We did not resume the worker from a saved assignment, since that deletes what its manifest does not name.

**Cost.** One small call from each hub to each voter every 15 minutes. It needs cluster version 4.

**Test.** `SlicedCellTest.soIsItOnceTheHeadHasRestarted`, which failed before. It now awaits every segment, and times nothing. The test after it covers an open erasure.

Status: fixed
