# 243. A run's start or cancellation lands after its client has left

**Found by** the tester of the fixes to late requests.

**How it showed.** A paused voter went on, and started and cancelled runs for clients that had closed their connections.

**Cause.** The rest of [178](178.md). These two calls reach the run log through a call between nodes, whose thread does not know the client.

**Fix.** None yet.

**Test.** `LateRunRequestTest` is expected to fail. It shows the start.

Status: open
