# 436. A verdict that returns takes its findings out of earlier runs

Found by: the work on [429](429.md), and shown with real nodes in one JVM.

How it shows: a confirmed pair is edited, and so reopened in run 3. The edit is undone, and the verdict returns in run 4. Run 3 then no longer lists the records as reopened.
By the code, the same happens to fixed ones, and to the latest complete run if the restored text is confirmed again on an interim result.

Cause: a `Word` keeps only its last lapse with its facts, and drops both when it is carried or replaced.

Fix: the events were all stored, and only their fold dropped them. When a lapse ends, by a return, a later lapse or a new verdict to the same effect, the word keeps a copy of itself as it was. `Word.asOf` gives the copy for the runs of that span, and `Words.lastFinding`, through which all findings are read, uses it. No format changes, so the findings of kept runs come back after an upgrade.

Considered: passing a run to each of the word's methods. The copy leaves all their callers as they are.

Cost: one small object for each ended lapse, while a history is read.

Test: `FindingsTest.aRunKeepsItsReopenedFindingsWhenTheirVerdictReturnsInALaterOne`, which fails on 0.5.0, `eachRunKeepsItsFindingsThroughTwoLapsesAndANewConfirmation` and `confirmingTheRestoredTextOnAnInterimResultLeavesTheCompleteRunsFindings`.

Status: fixed
