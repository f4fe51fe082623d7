# 174. More than the first run failed after a restore

Found by: the tester of the operator's tools.

How it showed: "has seen run 2 already", and then "has seen run 4 already".

Cause: the numbers were skipped up to that of the first office that objected.

Fix: the leader first asks all offices that have not given a cutoff, and skips the highest.

Cost: the failure can come one `patience` later. If an office is down at that moment, 100 more numbers are skipped, since it may alone have seen higher ones.

Test: `LostVotersTest.onlyOneRunFailsThoughOfficesHaveSeenDifferentNumbers`, and the one after it. Script: exits 0.

Status: fixed
