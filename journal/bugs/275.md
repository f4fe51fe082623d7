# 275. A finding is wrongly fixed, or vanishes, where a verdict had lapsed and returned

Found by: `VerdictModelTest`, in 6 of 220 new seeds, and in 1 of 40 more.

How it showed: a record was fixed while it matched a partner that it had been confirmed with, or was neither fixed nor reopened.

Cause: two. A pair counted as excepted from its cluster by any verdict since the cluster's, also one on another text that had lapsed long before the cluster's did.
And an erasure takes a subject out of earlier runs, so its lapse was dated back, behind other verdicts that had ended before it.

Fix: a word knows the run in which it last returned, and the last in which it held before an erasure. A pair is excepted only by a verdict that held when its cluster's last did, or since.

Cost: none, since both runs follow from the stored events.

Test: `FindingsTest.aPairsVerdictOnAnotherTextDoesNotExceptItFromItsCluster` and `anErasureFixesTheConfirmationThatHeldAndNotAnEarlierVerdict`, and the seeds 1049, 1123, 1127, 1140, 1215, 1216 and 2016.
Each of the two tests fails with the fix taken out.

Status: fixed
