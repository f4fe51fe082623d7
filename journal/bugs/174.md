# 174. More than the first run failed after a restore

Found by: the tester of the operator's tools.

How it showed: "has seen run 2 already", and then "has seen run 4 already".

Cause: the numbers were skipped up to that of the first office that objected.

Fix: the leader first asks all offices that have not given a cutoff, and skips the highest.

Cost: the failure can come one `patience` later. An office that is down at that moment, and alone has seen a higher number, still costs a run; the runbook says to start all.

Test: `LostVotersTest.onlyOneRunFailsThoughOfficesHaveSeenDifferentNumbers`. Script: exits 0.

Status: fixed
