# 37. An interim result shows a corrected record with its old score

Found by: the tester of histories.

How it showed: The comparison had the new text and the old score, and a verdict on it lapsed when the run completed.

Cause: A pair with an absent office is listed as of an earlier run, but its text was fetched at the newest cutoff.

Fix: `RunSubjects.cutoffs` gives the cutoff at which the result has the pair. Comparisons, worklists and the verdict all use it, so the auditor sees and judges the old text. In a cluster that has both an outdated and a newer record of one office, the newer cutoff is taken.

Cost: none.

Test: `VerdictKeepingTest.anInterimResultShowsAndJudgesTheTextThatItsPairHas`. The first of these failed when the fix was taken out of a copy: the newest cutoff used for every pair.

Script: exit 0 on the fix.

Status: fixed
