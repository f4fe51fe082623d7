# 112. An office that missed a revocation obeys it after its link is back

**Found by** the tester of recorded histories.

**How it showed.** Two runs later, the revoked writer overwrote a record, and `status` said that the office was told.

**Cause.** Each office was told once, and no later contact carried news of credentials.

**Fix.** Cutoffs, positions, check-ins and `status` compare a tag of the office's share, and the voter keeps trying those it could not tell. See [Keeping copies current](../keeping-copies-current.md).

**Cost.** 15 bytes in a cutoff, and 6 in the answer to a position.

**Test.** `ClusterCredentialsTest.anyContactWithAVoterShowsAMissedRevocation`. It failed with the fix taken out. `history_revoked_writer_works_after_link_returns` exits 0.

Status: fixed
