# 180. An interim result's new pairs leave out what a rerun found

**Found by** the tester of the core.

**How it showed.** `--interim --new` was empty, though the complete run listed the pair as new.

**Cause.** An interim result was compared with the latest run, not with the night before.

**Fix.** Both its pairs and its clusters count against the night before.

**Tried or considered.** Working the base out when it is read made an older interim result claim a run that was published after it was built, which `OverlapSimulationTest` caught. The base is never newer than the run that it was built on.

**Cost.** None.

**Test.** `NewClustersTest.whatARerunFoundIsNewInTheNextNightsInterimResult`. The tester's script exits 0.

Status: fixed
