# 2107: An overruled confirmation returns when its cluster shrinks

**Found by.** A tester of 46065827.

**How it showed.** Three records were confirmed, and then judged distinct with a fourth. When that was deleted, the three were findings again.

**Cause.** The fix of [850](850.md) overruled only parts, and only by a larger cluster.

**Fix.** A cluster's confirmation is void once any other cluster with one of its pairs is marked distinct. So a smaller or overlapping one counts too. Confirming it anew, or withdrawing the distinct, ends that.

**Cost.** A voter reads all verdict events once, when it first meets a confirmed cluster of three or more, and keeps an entry on the heap for each record of a distinct cluster. That was not timed on a large history. The records' words are not compared, so a cluster may go back to an auditor needlessly.

**Test.** `GrownClustersTest.anOverruledConfirmationDoesNotReturnWithItsClusterUntilItIsGivenAgain`. `VerdictModel` has the new rule.

Status: fixed
