# 2291. A verdict of distinct that is given again voids nothing

**Found by** the tester of the fixes to verdicts.

**How it shows.** Three records are judged distinct, and confirmed with a fourth. That is deleted, and the three are marked distinct again, with the same note. When the fourth returns, the confirmation holds.

**Cause.** `VerdictWriter.put` logs nothing for a verdict that says the same as the standing one. Since [2107](2107.md), the order of the two decides.

**Not tried.** Logging every repeat would make a retried request a new verdict, so the writer must first look for a later confirmation that overlaps.

**Test.** `GrownClustersTest.distinctThatIsGivenAgainVoidsAConfirmationInBetween`, which is expected to fail.

Status: open
