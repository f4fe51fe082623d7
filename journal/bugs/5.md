# 5. A new cluster adopts a leftover run log

**Found by** the check of the known issues.

**How it showed.** One voter's `run-log` from a trial gave the new cluster the trial's threshold and admin.

**Cause.** One log beside empty voters looks like a recovery.

**Fix.** A voter notes beside its log which founding it has followed. A log on a disk that has followed none or another is doubted, and voters whose only log is doubted wait for an operator.

**Tried or considered.** An id in founding.json would not help where the trial's file is edited and used again. Setting the log aside unasked would found an empty cluster over a log that an operator had put back on purpose. The first fix also doubted a founder's own log before it had caught up, so one lost disk during a founding stopped the cluster; `SimulationTest` showed that under seed 87. A voter now also notes that its log began empty.

**Cost.** A `run-log` that is put back without the rest of its folder, on a minority, needs `voter trust`. A whole leftover `data` folder still passes for a member's.

**Test.** `DivergedLogTest.aNewClusterWaitsRatherThanAdoptALeftoverLog`. `known_L3_new_cluster_adopts_a_foreign_log` exits 0.

Status: fixed
