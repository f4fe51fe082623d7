# 31. *Judge all* replaces verdicts that are being passed to a new run

Found by: the tester of results.

How it showed: After the first rules were set, a complete run listed judged clusters as unjudged for as long as copying 20,000 verdicts took, and *Judge all* replaced them.

Cause: Readers and writers gave up waiting after 10 s, and took a verdict that was not yet copied for none.

Fix: Nothing is copied any more: a rule reads the words of the one that it replaced. A word whose fit is unknown makes its subject pending, which bulk writes leave alone.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictKeepingTest.aVerdictThatWaitsForAnOfficeIsPendingEverywhereAndNoBulkVerdictTouchesIt`, `VerdictModelTest`. The first of these failed when the fix was taken out of a copy: an unknown fit taken for no verdict.

Script: exit 0 on the fix.

Status: fixed
