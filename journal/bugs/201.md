# 201. Unchanged clusters are new after a threshold was tried

**Found by** the tester of the core.

**How it showed.** No pair was new or gone, and every cluster was new.

**Cause.** What the rerun lacked was born again.

**Fix.** As for [3](3.md).

**Cost.** None.

**Test.** `NewClustersTest.aThresholdThatWasTriedInARerunMakesNothingNew`. The tester's script exits 0.

Status: fixed
