# 111. A voter that was once cut off obeys a revoked admin

**Found by** the tester of recorded histories.

**How it showed.** A minute after it had rejoined, the revoked admin added a new admin through it.

**Cause.** After one failed fetch, a node answered from its old copy without waiting. A voter never looked at its own log.

**Fix.** A voter that has caught up reads its log. Every change to the cluster has its caller confirmed by a quorum first, and again after a slow body. A read is checked again before it is answered. See [Keeping copies current](../keeping-copies-current.md).

**Cost.** One more entry for each change. `voter trust` and `office invite` go without, since a quorum may depend on them; a token ends with its maker.

**Test.** `ClusterCredentialsTest.aVoterGoesByItsLogAfterItWasCutOff` and `PermitTest.aChangeNeedsMoreThanTheNodesCopy`. Both failed with parts of the fix taken out. `history_revoked_admin_makes_new_admin_on_healed_voter` exits 0.

Status: fixed
