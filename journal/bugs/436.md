# 436. A verdict that returns takes its findings out of earlier runs

Found by: the work on [429](429.md), and shown with real nodes in one JVM.

How it shows: a confirmed pair is edited, and so reopened in run 3. The edit is undone, and the verdict returns in run 4. Run 3 then no longer lists the records as reopened.
By the code, the same happens to fixed ones, and to the latest complete run if the restored text is confirmed again on an interim result.

Cause: a `Word` keeps only its last lapse with its aftermath, and drops both when it is carried or replaced.

Why it stays: it needs a lapse and an aftermath for each span of runs, in all that reads them. That was not tried so close to a release.

Cost: none, as nothing was changed.

Test: `FindingsTest.aRunKeepsItsReopenedFindingsWhenTheirVerdictReturnsInALaterOne`, expected to fail.

Status: open
