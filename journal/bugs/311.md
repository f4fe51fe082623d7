# 311. An outranked confirmation becomes a fixed or reopened finding

Found by: the tester of the fixes to verdicts.

How it showed: after two rules were merged, a pair that showed *distinct* was listed as fixed once a record was deleted.

Cause: each former rule's last finding counted, also where the present rule ranked another above it.

Fix: where a rule of the run has a word, only that rule's last finding counts, and its own line wins a tie.

Cost: none, since it only ranks words that are read anyway.

Test: `HandoverTest.aConfirmationThatAnotherRulesVerdictOutranksIsNeverFixed`.
The test fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
