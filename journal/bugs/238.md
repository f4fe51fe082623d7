# 238. After the upgrade of a spoilt cluster, no result can be read until the next run

**Found by** the tester of the run log's fixes.

**How it showed.** Under 0.4.0 all voters served run 15, though runs 16 to 18 were complete. After the upgrade `/v1/pairs` gave 500 for run 18 and 404 for run 15, and `status --check` exited 0.

**Cause.** The replay of the log now keeps the newest reruns, whose files 0.4.0 has deleted, and evicts the one that it served.

**Fix.** None yet. The changelog asks for an export before, and a run straight after. Left to try: a voter that lacks the latest result keeps the older files, and `status` says so.

**Test.** `SpoiltClusterTest.aResultCanBeReadBeforeTheNextRun` is expected to fail.

Status: open
