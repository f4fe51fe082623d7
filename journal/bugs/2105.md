# 2105: Judge all confirms records that were judged unsure

**Found by.** A tester of 46065827.

**How it showed.** A cluster of three was judged unsure, and grew. *Judge all* then confirmed all four.

**Cause.** The index dropped unsure parts, so nothing seemed to contradict.

**Fix.** Unsure parts are kept and shown. *Judge all* leaves out a cluster in which any part that counts has another verdict.

**Cost.** `earlier` has the new value `unsure`.

**Test.** `GrownClustersTest.judgeAllLeavesOutAClusterWithAnUnsurePart`, and `EffectiveVerdictsTest`.

Status: fixed
