# 243. A run's start or cancellation lands after its client has left

**Found by** the tester of the fixes to late requests.

**How it showed.** A paused voter went on, and started and cancelled runs for clients that had closed their connections.

**Cause.** The rest of [178](178.md). These two calls reach the run log through a call between nodes, whose thread does not know the client.

**Fix.** `ForwardedCalls` sends a ticket with such a call. The node that makes the change serves it as the same `ClientCall`, and asks the sender whether the client still waits. A voter's replacement and an invitation had the same fault, and use it too.

**Tried or considered.** A look at the client just before forwarding, as the tester proposed, misses a message that lies in a paused voter's socket.

**Cost.** One more exchange for each of these calls. Nodes of 0.4.0 neither send nor heed a ticket.
The office's step of `accept-loss` has none. A late one only begins the incarnation that the admin asked for, and only while the loss is still there.

**Test.** `GivenUpCallTest.aRequestThatIsHeldUpBetweenNodesIsDropped`, in place of the expected failure, and one in `EnrolmentTest`. The tester's script exits 0.

Status: fixed
