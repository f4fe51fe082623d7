# 119. A note on a large cluster outlasts an erasure

Found by: the tester of results.

How it showed: `erase` exited 0, and every voter still had a note that quoted the record.

Cause: notes were found by a verdict's first 16 records, or by a cluster of a kept run.

Fix: they are found by all members, and the digests of their tokens are erased too. Release 0.4.0 stored only 16 members, and 0.3.0 no id at all. Where no kept run supplies the rest, the record counts as one if a kept run has it in a cluster with one of the 16.
Any other such note that the order of offices does not rule out makes the receipt incomplete, and is named there. `--unlisted-notes` erases those, so that an erasure can always be finished.

Tried and failed: the first fix left those notes, and exited 0. Their members cannot be recovered: only a sum of their ids' hashes was stored. Erasing them unasked would destroy notes on a guess.

Cost: one more pass over all verdicts in each erasure. See also [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictKeepingTest.anErasureReachesTheNoteOnALargeClusterThatNoKeptRunHas`, and `EraserTest.notesOfEarlierReleasesThatMayBeAboutTheRecordAreNamedUntilTheyAreErasedToo`, which uses the new option and so cannot run on the old code.

Script: exit 0 on the fix.

Status: fixed
