# 38. A verdict that lapsed and came back is lost at a renaming

Found by: the tester of results.

How it showed: A pair went under a higher threshold and returned. With the first rules its verdict was gone.

Cause: No event marked the return, and lapsed verdicts were not handed over.

Fix: A new rule reads all words of the old one, lapsed or not. A return is logged as `carried`.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`. The first of these failed when the fix was taken out of a copy: lapsed words withheld from a new rule.

Script: exit 0 on the fix.

Status: fixed
