# 318. A rule that returns after a pause lacks its verdicts

Found by: the tester of the fixes to verdicts.

How it showed: a rule was left out for a run, and returned while another was renamed. Under its old name, a pair that the other had judged meanwhile was pending. Under a new name, its verdicts were gone.

Cause: the other rule's words from the pause ranked as high as its own. And `RuleChange` looks for a rule with the same settings only among those that the same run drops.

Fix: among last words, those under the rule's own name come first. Nothing was tried for a return under a new name.

Test: `RuleVerdictsTest.aRuleThatReturnsByNameAfterAPauseShowsItsOwnVerdict`, which was not run without the fix; and `RuleSuccessionTest.aRuleThatReturnsUnderAnotherNameAfterAPauseHasItsWords`, expected to fail.

Status: open, for a rule that ended without a successor and returns under a new name. Its verdicts return with the old name.
