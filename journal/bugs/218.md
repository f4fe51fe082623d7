# 218. Renaming two rules in one run mixes their verdicts

Found by: the tester of the fixes to verdicts.

How it showed: two rules paired the same records, each with its own verdict. After both were renamed, each showed the other's newer word, and a withdrawal under one hid the other's verdict. The second part came with this release's model.

Cause: every dropped rule passed its words to every added one.

Fix: `RuleChange` pairs a dropped and an added rule that have the same settings, and passes only the rest to the rest. A word replaces only those that counted under its own rule, so rules that ran side by side never replace or withdraw each other's.
Where several have a last word, that of the rule with the same name or settings counts. If there is none and the findings differ, the subject is pending. Rules that come back together take only their own words, and those given meanwhile.

Not chosen: refusing a change that renames and edits two rules. Scripts that replace all rules would break, and the timelines of 0.4.0 already have such changes. Making every such verdict pending would set aside the many that only one rule has.

Cost: an auditor must judge the disputed pairs again.

Test: `RuleSuccessionTest`, and in `RuleVerdictsTest` `verdictsThatDifferAreSetAsideIfNothingTellsWhichRuleBecameWhich`, `twoRulesThatComeBackHaveTheirOwnVerdictsAgain` and `aRenamedRuleKeepsItsVerdictAgainstThatOfOneThatEndsBesideIt`.

Script: exit 0 on the fix.

Status: fixed
