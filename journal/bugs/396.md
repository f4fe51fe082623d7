# 396. A complete erasure leaves a note on the erased record, if it was given on an interim result

**Found by** the tester of the fixes to access and erasure.

**How it showed.** During a slow erasure, a run waited for an office. Its interim result still had the old record's pair, and an auditor wrote a note on that. The run completed, and the erasure was complete with the note in the pair's history.

**Cause.** The fix of [302](302.md) spares the words of a run whose cutoff follows the deletion. A word on an interim result has that run's number too, though its pair may be as of an earlier run. This also overrode the mark of [371](371.md), once the run was complete.

**Fix.** Such a word is spared only if the cutoff as of which it was judged follows the deletion too, and its cluster had no older version beside a newer one.

**Considered.** Letting the judged write's number decide alone. That tells nothing when a repeated erasure finds no version to delete.

**Cost.** A note on an interim cluster that may mix one office's cutoffs is erased even if it was about the newer record, as it already was while the run went on. A word that a voter of 0.4.0 saved has no cutoff, and still goes by its run; the receipt names such a voter.

**Test.** `VerdictKeepingTest.anErasureSparesAnInterimNoteThatIsOnlyAboutANewerRecord`, whose case with a completed run failed before the fix. The tester's script exits 0.

Status: fixed
