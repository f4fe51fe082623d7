# 281. A cluster that equals the night before's is new, if a rerun saw an edit that was undone

**Found by** the tester of the core.

**How it showed.** Night, edit, rerun, undo, night: the cluster was marked new, and without the rerun it was not. None was ever marked too few.

**Cause.** A run inherits its clusters' ages from the run before it, which is the rerun.

**Fix.** When a result is built on another run than its night before, the leader compares its new clusters with that night's, and asks the offices about records that have another sequence number (`Redating`). What is as it was is rewritten with an old birth, in one more part of the update, so voters need no second base. The stored layout is the same.

A rerun is compared with an older night than the next night is. An old birth there would hide, from the next night, an edit that was undone after its own night. So a rerun gives such a cluster the birth of the next generation, which it does not show as new and the next run compares again.

**Considered.** Having each voter compare with the night before would make a publication rest on two results. Comparing every cluster, not only the new ones, would read the whole result for each interim one.

**Cost.** A rerun, and the night after one, ask for two digests of each paired record that was corrected since the night before. It holds once every node is upgraded.

Two cases still mark too much, and none too little: [406](406.md) and [407](407.md).

**Test.** `RerunsTest` holds seeded nights and reruns to brute force; 400 seeds pass. It and three cases of `NewClustersTest` fail with the fix taken out. The tester's script exits 0.

Status: fixed
