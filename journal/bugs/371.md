# 371. An erasure takes a note on a newer record in an interim result

Found by: reading the code, and then a test. The fix of [302](302.md) had left it.

How it showed: an erasure waited after its deletion. The id was written anew, and a note was given on its pair in an interim result. The erasure then blanked that note.

Cause: a word was spared only by its run's cutoff, and an interim result may have the old record too.

Fix: a word is also spared if the version that it judged was written after the deletion. A cluster that had the record in both versions is marked, since its note may quote either, and is not spared.

Cost: one byte in such a cluster's verdict.

Test: `VerdictKeepingTest.anErasureSparesAnInterimNoteThatIsOnlyAboutANewerRecord`, which failed before the fix. There is no script.

Status: fixed
