# 372. A hidden, older verdict decides what is fixed, once its rule's name is back

Found by: the tester of the fixes to verdicts. The fix of [318](318.md) caused it.

How it showed: verdicts were changed under a rule with fewer fields, which was then removed. After a correction, the pair that showed *distinct* was fixed, and the confirmed one was not.

Cause: both words lapsed in one run, and the tie went to the one under the rule's own name, though the other followed it.

Fix: words that a newer one follows drop out first, by the same code as for the verdict on show.

Cost: none, since it only orders words that are read anyway.

Test: `FindingsTest.aVerdictThatANewerOneHidDoesNotDecideWhatIsFixed`.
The test fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
