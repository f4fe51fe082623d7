# 47. A finding vanishes if its copy is erased, or it was confirmed on an interim result

Found by: the tester of results.

How it showed: It was neither confirmed nor fixed.

Cause: Lapses were sought only among the clusters that the last carried result had.

Fix: The carrier looks at all verdicts after an erasure, and watches those of interim results until a run is complete.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`. It was not run on the old code.

Script: exit 0 on the fix.

Status: fixed
