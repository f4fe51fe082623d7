# 407. In a rerun, an unchanged record of a new cluster can be marked new

**Found by** reading the fix of [281](281.md), and shown with real nodes in one JVM.

**How it shows.** One rerun sees an edit that parts a pair. The edit is undone, a third copy is filed, and another rerun follows. The cluster is rightly new, but all three records are marked, where only the third should be. The next night's marks are right.

**Cause.** A record has one birth, and a cluster is as young as its youngest record. A rerun is compared with an older night than the next night is, so it hides a mark by a birth in the future, which would hide the cluster's too.

**Tried and failed.** Giving those records the future birth anyway marked too little in 21 of the 24 seeds of `RerunsTest`. Giving them the oldest birth left changed records unmarked in 8. A fix needs a second mark in the stored layout.

**Fix.** A result no longer inherits births. It has its own marks, for records and clusters apart, from a comparison with its night before ([digests in results](../digests-in-results.md)).

**Cost.** One more small file for each result and rule.

**Test.** `NewClustersTest.norIsItsRecordNewInARerunThatAddsToItsCluster`, which fails on 0.5.0. `RerunsTest` now demands exact marks of records in reruns too.

Status: fixed
