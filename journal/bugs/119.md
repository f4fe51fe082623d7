# 119. A note on a large cluster outlasts an erasure

Found by: the tester of results.

How it showed: `erase` exited 0, and every voter still had a note that quoted the record.

Cause: Notes were found by a verdict's first 16 records, or by a cluster of a kept run.

Fix: They are found by all members, and the digests of their tokens are erased too. For a verdict of 0.4.0 whose members are lost, the record counts as one if a kept run has it in a cluster with one of the 16; docs/erasure.md lists what that leaves.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictKeepingTest.anErasureReachesTheNoteOnALargeClusterThatNoKeptRunHas`. It was not run on the old code.

Script: exit 0 on the fix.

Status: fixed as it was shown. The README's known issues have what remains.
