# 134. A cut-off voter calls a good credential unknown

**Found by** the tester of access.

**How it showed.** Commands exited 4, although two other voters would have answered.

**Cause.** A check that had failed, or was up to ten seconds old, counted as "unknown".

**Fix.** Only a check that began after the request, and succeeded, gives 401. Otherwise the answer is 503, and clients try another voter.

**Cost.** Wrong secrets cost a node up to two fetches a second. Without a quorum, a wrong secret exits 5.

**Test.** `ClusterCredentialsTest.aVoterGoesByItsLogAfterItWasCutOff`. It failed with the fix taken out. `access_cut_off_voter_calls_a_good_credential_unknown` exits 0.

Status: fixed
