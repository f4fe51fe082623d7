# 288. A finding is never fixed if its verdict passed to two rules and was replaced under one

Found by: reading the code, after `HandoverTest` had failed on another fix.

How it showed: a confirmation passed to two new rules, and was replaced under one. It still gave a finding under the other, which vanished when the record was deleted.

Cause: the leader followed a word only while it stood under its own rule, for which the words of all its heirs count. So no lapse was logged.

Fix: it follows each word that stands under any rule with a history, or of the latest run.

Cost: a pair with words under several names is read once more for each rule.

Test: `HandoverTest.aVerdictThatOneOfTwoRulesHasReplacedIsStillFixedUnderTheOther`.
The test fails with the fix taken out.

Status: fixed
