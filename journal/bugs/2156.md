# 2156: A note cannot be erased once its cluster has grown

**Found by.** A tester of 46065827.

**How it showed.** Erasing a grown cluster's notes answered `erased`, and clerks still read the note.

**Cause.** The call took only the history of the cluster as it is now. The same held for one that had shrunk or gone.

**Fix.** It takes every earlier cluster that had one of its pairs. Two records that are in no larger cluster name the clusters that had both. The answer counts the pairs that still have notes of their own.

**Cost.** The call reads every verdict.

**Test.** `GrownClustersTest.aNoteIsErasedWhateverBecameOfItsCluster`.

Status: fixed
