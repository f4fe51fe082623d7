# 178. A first attempt at a paused voter lands after its retry, and undoes later changes

Found by: the second testers of the core and of the operator's tools.

How it showed: a command failed over from a paused voter and exited 0. When the voter woke, a revoked admin worked again, and settings, members and verdicts went back.

Cause: only record writes and runs looked at the `Idempotency-Key`, and the fence for writes is in one node's memory.

Fix: `Dispatch` serves every changing call as a `ClientCall`, and `RunLog.submit` wraps each entry of that thread, so no route has to remember. A retry first logs its attempt's number, after which the log refuses earlier attempts.
For an attempt without a retry, the voter reads a counter of changes to the subject, looks whether the client is still connected, and sends the counter with the entry. A change that the client made after leaving has raised it.
A voter's replacement runs at the leader, and carries the roster's version for the same purpose.

Tried and failed: a fence that is set only by a retry's entry misses a retry that finds nothing to do. One counter for all subjects would make concurrent changes refuse each other.

Cost: one more entry for each retry, and three new kinds of entry. Until the cluster version is 2, only the look at the connection holds. A client that half-closes its connection is taken to have left.
Not covered: a call without a key whose close has not arrived yet. Calls between nodes were [243](243.md).

Test: `LateChangeTest`, which fails without the fix, and `GivenUpCallTest`. Both scripts exit 0.

Status: fixed
