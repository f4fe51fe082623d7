# 47. A finding vanishes if its copy is erased, or it was confirmed on an interim result

Found by: the tester of results.

How it showed: It was neither confirmed nor fixed.

Cause: Lapses were sought only among the clusters that the last carried result had.

Fix: The carrier looks at all verdicts after an erasure, and watches those of interim results until a run is complete.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`. The first of these failed when the fix was taken out of a copy: no second look after an erasure or an interim result.

Script: exit 0 on the fix.

Status: fixed
