# 406. A record that was written again with the same words makes its cluster new, if its office is not asked

**Found by** reading the fix of [281](281.md), and shown with real nodes in one JVM.

**How it shows.** A rerun sees an edit, which is then undone. The cluster is marked new in the next night's interim result, and in its complete one if the office does not answer the leader's last question. Pairs are right, and no cluster is marked too few.

**Cause.** A result holds a record's sequence number, and nothing of its tokens. So only the office can say that two versions are alike.

**Tried.** With interim results asking the offices, that test passed, and so did those of interim results. It was not kept. By the code, an office answers for this run's cutoff while an interim result may hold its record as of another run, so a real change could lose its mark. Nor does it help with an absent office.

**Why it stays.** Without that answer an undone edit and a real one are the same input, and the mark that hides no change is "new". Waiting for the office would hold up or fail a run whose pairs are all known, and an interim result exists because offices are away.
A digest of each record's tokens in the result would do, but changes the stored layout and adds bytes for every paired record.

**Cost.** None, as nothing was changed.

**Test.** `NewClustersTest.alsoIfItsOfficeLeavesBeforeItIsAsked` and `andInAnInterimResult`, both expected to fail.

Status: open
