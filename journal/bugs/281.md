# 281. A cluster that equals the night before's is new, if a rerun saw an edit that was undone

**Found by** the tester of the core.

**How it showed.** Night, edit, rerun, undo, night: the cluster is marked new, and without the rerun it is not. None is ever marked too few.

**Cause.** A run inherits its clusters' ages from the run before it, which is the rerun.

**Fix.** None yet. Every voter would have to compare the changed clusters with the night before's result, and the offices tell whether the tokens are as they were then.

**Test.** `NewClustersTest.anEditThatOnlyARerunSawMakesNothingNew` is expected to fail.

Status: open
