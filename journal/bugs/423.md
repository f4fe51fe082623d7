# 423. An office's loss went unseen, if runs had let it compact before `voter restore`

**Found by** the tester of the operator's tools.

**How it showed.** All voters were lost, one with its records, which came back from an older backup. Two runs came before the restore, so the operator began again. No loss was stated, and a verdict held on text that nobody had judged.

**Cause.** A position from before the last compaction cannot be checked, and counted as passed, since the log had allowed that compaction. But the emptied log had never seen that position.

**Fix.** An office that starts with records under a log that knows none of its writes notes its position (`ConfirmingLog`). Until it has passed a restored log, a later position that it cannot check is a loss.

The first form kept the note after a restore that had no position of the office, and made one at an upgrade before any was logged. A tester saw by reading that a healthy office could then report a loss. Both have tests now.

**Considered.** Refusing every position that cannot be checked would stop all healthy offices after the restore of an old backup. An id for each founding would be exact, but no existing log or backup has one.

**Cost.** If the voters once started empty and were never restored, the offices that started then keep the note. Should that log later go back to before their last compaction, they report a loss that they do not have, which must be accepted ([447](447.md)). What is left is [430](430.md).

**Test.** `RestoredPositionsTest.butOneThatItLackedThenIs`, and the test before it for a healthy office. It fails with the fix taken out. The tester's script exits 0.

Status: fixed
