# 318. A rule that returns after a pause lacks its verdicts

Found by: the tester of the fixes to verdicts.

How it showed: a rule was left out for a run, and returned while another was renamed. Under its old name, a pair that the other had judged meanwhile was pending. Under a new name, its verdicts were gone.

Cause: the other rule's words from the pause ranked as high as its own. And a rule with the same settings was looked for only among those that the same run drops.

Fix: a new rule also takes the words of one that ended earlier with all its settings, unless that one was only renamed and still runs.
Among last words, those under the rule's own name come first, and then those under its settings. The same order decides which verdict a fixed finding goes by.

Cost: each voter indexes its verdicts anew once, where a rule has had another name. `VerdictChecker` now follows such a return too.

Test: `RuleSuccessionTest.aRuleThatReturnsUnderAnotherNameAfterAPauseHasItsWords`, and the two tests of a pause in `RuleVerdictsTest`.
All three fail with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
