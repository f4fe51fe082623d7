# 218. Renaming two rules in one run mixes their verdicts

Found by: the tester of the fixes to verdicts.

How it showed: two rules paired the same records, each with its own verdict. After both were renamed, each showed the other's newer word, and a withdrawal under one hid the other's verdict. The second part came with this release's model.

Cause: every dropped rule passed its words to every added one.

Fix: `RuleChange` pairs a dropped and an added rule that have the same settings, and passes only the rest to the rest. If two rules are both renamed and both edited in one run, nothing tells which became which, and the newest word still counts under both.

Cost: none.

Test: `RuleSuccessionTest.twoRulesThatAreRenamedAtOnceKeepTheirOwnWords`. It was not run on the old code.

Script: exit 0 on the fix.

Status: fixed as it was shown. The README's known issues have what remains.
