# 2291: A verdict of distinct that is given again voids nothing

**Found by.** The tester of the fixes to verdicts.

**How it showed.** Three records were judged distinct, and confirmed with a fourth. That was deleted, and the three were marked distinct again, with the same note. When the fourth returned, the confirmation held.

**Cause.** `VerdictWriter.put` logged nothing for a verdict that says the same as the standing one. Since [2107](2107.md), the order of the two decides.

**Fix.** A repeat is logged whenever its place in the order matters: *distinct* after an overlapping confirmation, a confirmation that a later run has voided, and a verdict on two records that have become or ceased to be a whole cluster. A repeat with an outdated revision is a retry, and still logs nothing.

**Considered.** Logging every repeat would put each retried request into the history.

**Cost.** A repeated *distinct* on a cluster reads the verdict events that came since the first.

**Test.** `GrownClustersTest.distinctThatIsGivenAgainVoidsAConfirmationInBetween` failed before the fix. `aRetryOfTheFirstDistinctVoidsNothing` guards the retry.

Status: fixed
