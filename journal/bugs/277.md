# 277. An interim result does not state accepted losses

**Found by** the tester of the core.

**How it showed.** Its summary had no `losses`, though every later result is to state them.

**Cause.** They were part of what a complete run publishes.

**Fix.** The summary takes them from the run log.

**Cost.** None: the losses are in the log's state, which the voter reads anyway to open an interim result.

**Test.** `GonePairsTest.aLostRecordIsToldFromOneThatWasDeletedElsewhere`. The test fails with the fix taken out.

Status: fixed
