# 11. `kept_runs` leaves out nights that are kept

**Found by** the tester of stored state.

**How it showed.** After twenty failed runs, the summary listed only the newest run.

**Cause.** It searched the newest twenty reports.

**Fix.** It asks the run log which runs are kept.

**Cost.** None.

**Test.** `AgeingClusterTest`, after 250 cancelled runs. `state_kept_runs_omitted_after_many_failed_runs` exits 0.

Status: fixed
