# 2217. Indexing verdicts could deadlock a voter, and with it the run log

**Found by** `SimulationTest`, whose seeds all lacked a quorum from one moment on, and its dump of the threads.

**How it showed.** All 31 workers of the common pool waited for the lock of `DistinctClusters`, and no run log in that process committed anything.

**Cause.** The lock's holder waited for a parallel stream of its own, which needed one of those workers.

**Fix.** That search and its sort run on the caller's thread.

**Cost.** The first search of a view reads its files one after the other.

**Test.** `SearchUnderLockTest`.

Status: fixed
