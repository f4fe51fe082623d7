# 2843. Voters that go back to just before a publication publish the run again

**Found by** reading the fix of [2842](2842.md), and shown with real nodes in one JVM.

**How it shows.** All voters go back to snapshots from between a run's notice and its publication. They publish it again, and nothing says that later entries are lost. The cutoffs are the same, but entities may differ.
That span is a round of calls, unless the result waits for absent offices.

**Cause.** Voters and offices are then just as after a power cut at that moment.

**Fix.** [Witnesses of the run log](../witnessing-the-run-log.md) hold the position *after* the entry. A publication is one entry, so a log either has it or is shown to lack it, and so is all that followed.

**Test.** `LostRunsTest.votersThatGoBackToDuringAPublicationKeepItAndShowWhatFollowed`, with `aRestartBeforeTheWitnessesHoldAPublicationLosesNothing` as its control. The earlier test staged a wait for notices, which is gone.

Status: fixed
