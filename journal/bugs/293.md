# 293. The metrics miss a waiting run behind ten newer ones

Found by: reading the code, from a lead of the first testers.

How it showed: with ten newer runs, `unfinished_run_seconds` was too low or 0, and `awaited_seconds` could be missing.

Cause: `/metrics/runs` read only the newest ten runs, though 32 may wait and any number may fail beside them.

Fix: it reads all runs since the latest complete one.

Cost: one more small call to a voter for each scrape.

Test: `MetricsEndpointsTest`.
The test fails with the fix taken out.

Status: fixed
