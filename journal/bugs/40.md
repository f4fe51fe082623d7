# 40. A withdrawn verdict returns with a rule's old name

Found by: the tester of known issues.

How it showed: Withdrawn under the new name, it stood again under the old.

Cause: Only the copy was withdrawn.

Fix: A withdrawal is a word like any other, and counts under both names.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`, `RuleSuccessionTest`. The first of these failed when the fix was taken out of a copy: withdrawals withheld from the other name.

Script: exit 0 on the fix.

Status: fixed
