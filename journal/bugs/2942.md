# 2942: The upgrade does not mend the findings that 2628 left wrong

**Found by.** The tester of the fix of 2628, on real processes.

**How it showed.** Under the release before, a threshold is raised, one correction is undone and another record is corrected. After the upgrade the first pair stays fixed, and the second stays in no list, even when it is corrected again. Edits after the upgrade are followed. Once the confirmed settings are back, a run's own pairs decide again (by reading).

**Cause.** `VerdictTracker.followEdits` skips the runs up to `carriedRun`, which the old leader has advanced, and `LaterEdits` sees only one night's change.

**Considered, not tried.** Setting `carriedRun` back at the rise to cluster version 4, and having the leader look at all verdicts again, would mend it as far as runs are kept. It changes how the run log applies an entry, and makes each fixed list wait for the offices during an upgrade. There was no time to test that before the release.

**Test.** `ShrunkClustersTest.anEditThatAnEarlierReleaseHasPassedOverIsFollowed` is expected to fail. It logs the old leader's entry itself, so a fix that goes by the cluster version must add the rise to it.

**Since 0.7.0** nothing that an earlier leader logged or passed over decides a finding: [it follows from the present](../findings-from-the-present.md). An edit under stricter settings is no fix any more, so the test demands the fix once the settings are back.

Status: fixed
