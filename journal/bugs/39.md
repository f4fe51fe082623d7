# 39. A correction on the run before a renaming never takes effect

Found by: the tester of results.

How it showed: It was saved, but later runs showed the first verdict.

Cause: The copy under the new name was stamped with a later run, and so beat its original's correction.

Fix: There are no copies. Both names read the same words, and the newest counts.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`, `RuleSuccessionTest`. The model's two usual seeds passed with the fix taken out of a copy, so `HandoverTest.aCorrectionOnTheRunBeforeARenamingCountsUnderTheNewName` was added, and failed there.

Script: exit 0 on the fix.

Status: fixed
