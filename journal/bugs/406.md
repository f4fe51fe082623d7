# 406. A record that was written again with the same words makes its cluster new, if its office is not asked

**Found by** reading the fix of [281](281.md), and shown with real nodes in one JVM.

**How it shows.** A rerun sees an edit, which is then undone. The cluster is marked new in the next night's interim result, and in its complete one if the office does not answer the leader's last question. Pairs are right, and no cluster is marked too few.

**Cause.** A result holds a record's sequence number, and nothing of its tokens. So only the office can say that two versions are alike.

**Tried.** With interim results asking the offices, that test passed, and so did those of interim results. It was not kept. By the code, an office answers for this run's cutoff while an interim result may hold its record as of another run, so a real change could lose its mark. Nor does it help with an absent office.

**Fix.** The result holds 32 bits of a digest of each record's tokens, and the leader compares it with the night before ([digests in results](../digests-in-results.md)). No office is asked, so interim results are as right as complete ones.

**Cost.** Four bytes for each listed record, to the leader and to each other voter. The entry has the measurements.

**Test.** `NewClustersTest.alsoIfItsOfficeLeavesBeforeItIsAsked` and `andInAnInterimResult`, which fail on 0.5.0. `RerunsTest` now demands exact marks with no office to ask.

Status: fixed
