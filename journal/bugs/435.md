# 435. Past what is stored, a fixed finding names any member of its cluster

Found by: the work on [428](428.md), and shown with real nodes in one JVM.

How it shows: a record with 17 partners is fixed, and an auditor then clears the pair that its finding names. The finding now names a member that it never matched.
By the code, so can one beyond the first 5,000 such records of a cluster, or of a lapse that 0.4.0 logged. The finding's state is not affected by which member it names.

Cause: one partner is stored for such a record, and the run with its pairs need not be kept.

Why it stays: the fix of 428 was the attempt. All pairs of a cluster do not fit in the log. The way left is a finding that names no partner, but the API and the page both need one. That was not tried.

Cost: none, as nothing was changed.

Test: `FindingsTest.alsoOnceThatPairIsCleared`, expected to fail.

Status: open
