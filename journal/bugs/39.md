# 39. A correction on the run before a renaming never takes effect

Found by: the tester of results.

How it showed: It was saved, but later runs showed the first verdict.

Cause: The copy under the new name was stamped with a later run, and so beat its original's correction.

Fix: There are no copies. Both names read the same words, and the newest counts.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`, `RuleSuccessionTest`. It was not run on the old code.

Script: exit 0 on the fix.

Status: fixed
