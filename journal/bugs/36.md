# 36. A verdict on an interim result is lost after a rewrite with the same tokens

Found by: the tester of results.

How it showed: The run failed, the record was rewritten, and the next run had no verdict.

Cause: The judged versions were sought only in complete runs.

Fix: A word stores the interim result's cutoffs and its digests.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`. The first of these failed when the fix was taken out of a copy: a word on an interim result taken to differ once that is gone.

Script: exit 0 on the fix.

Status: fixed
