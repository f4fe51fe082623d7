# 2731. An empty voter asked for an upgrade

**Found by** a tester of the voters.

**How it showed.** While one voter was wiped and had not caught up, `office confirm`, `credential change` and `webhook set` exited 7. The other voters had a quorum.

**Cause.** A voter refused an entry by the cluster version in its own copy of the log, which is the first in an empty one. Clients take that refusal as final.

**Fix.** It confirms its copy with a quorum before it refuses. If it cannot, it is not ready, and the client asks another voter.

**Cost.** One empty entry for each such refusal.

**Test.** `LaggingVoterTest.anEmptyVoterThatCannotCatchUpDoesNotBlameTheRelease` failed before.

Status: fixed
