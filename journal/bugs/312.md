# 312. A cluster's verdict that passed to two rules loses its findings under one

Found by: the tester of the fixes to verdicts.

How it showed: pairs that were marked distinct under one rule kept a record from being fixed under the other, and the rest were reopened under one rule only.

Cause: exceptions were read under the verdict's old rule, for which all heirs' words count, and a record had one match for all heirs.

Fix: matches and exceptions are found under each heir. A lapse records the rules under which the cluster held, and a pair is excepted only if it was under all of them.

Cost: those rules' names in such a lapse.

Test: `HandoverTest.aClustersFindingsGoOnUnderEachRuleThatItPassedTo`.
The test fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
