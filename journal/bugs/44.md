# 44. In a cluster of over 16, untouched records are listed as fixed

Found by: the tester of results.

How it showed: Sixteen copies of one office were fixed when the cluster grew.

Cause: A verdict named 16 records, and a record was fixed if it matched none of those.

Fix: A verdict stores all members. For one of 0.4.0 whose members are lost, a record is fixed only if it matches nothing at all.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictKeepingTest.anErasureReachesTheNoteOnALargeClusterThatNoKeptRunHas`, `VerdictModelTest`. The first of these failed when the fix was taken out of a copy: only the first 16 members used.

Script: exit 0 on the fix.

Status: fixed
