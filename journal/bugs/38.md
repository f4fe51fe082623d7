# 38. A verdict that lapsed and came back is lost at a renaming

Found by: the tester of results.

How it showed: A pair went under a higher threshold and returned. With the first rules its verdict was gone.

Cause: No event marked the return, and lapsed verdicts were not handed over.

Fix: A new rule reads all words of the old one, lapsed or not. A return is logged as `carried`.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`. It was not run on the old code.

Script: exit 0 on the fix.

Status: fixed
