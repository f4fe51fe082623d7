# 447. An office that brought its records along can report a loss that it does not have

**Found by** the tester of the last fixes for lost writes. The fix of [423](423.md) caused it.

**How it shows.** An office came in by `restore --adopt`, and no `voter restore` followed. Much later the voters were restored from a backup that was older than the office's last compaction. The office held all 6,001 writes, but refused more, and `accept-loss` stated a loss back to write 0.

**Cause.** An office that starts with records under a log that knows none of them notes that, until a restored log passes it. It cannot tell a backup of that log from one of the log before, in which it may really lack writes.

**Why it stayed at first.** Dropping the note when the voters are emptied again would bring 423 back, whose trigger is just that. The two need an id for each founding, whose first form failed in [430](430.md); the safe form was not built.
The fix of 423 stayed, since its bug was worse: a real loss went unseen, and a verdict held on text that nobody had judged. This one refuses aloud, and loses no record.

**Fix.** The note is no longer written. The office's [branches](../branches.md) show whether the position is in its history. A note that 0.5.0 left still counts, for positions without a branch.

**Cost.** See the branches.

**Test.** `RestoredPositionsTest.norIfItBroughtItsRecordsToVotersThatWereNeverRestored`.

Status: fixed
