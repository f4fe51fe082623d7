# 235. Under the posting protocol, ordinary restarts of an owner fail a run

Found by: a simulation of verdicts, under load.

How it showed: "stopped in turn while they worked on one task. It may need more memory".

Cause: any four stops during a task counted, also while it only waited for an absent office. That is read from the code; the seed was not replayed.

Fix: only a stop while the owner works counts.

Tried and failed: pausing instead of failing would let a task that is too large end offices until the deadline.

Cost: four ordinary stops while one task computes still fail the run, since the leader cannot tell them from a lack of memory.

Test: `JoinRecoveryTest`, which fails without the fix.

Status: fixed
