# 355. A conditional write revives a deleted record once the log is compacted, or gets 500 for its mark

**Found by** the tester of the clients, as a lead.

**How it showed.** With an `after` from before a compaction, a record that had been deleted since was saved. With the `mark` too, the answer was `STATE_LOST`.

**Cause.** A deletion that retention had dropped counted as none.

**Fix.** Before the horizon, every absent record counts as deleted since, and is left. Such a mark gets `RECORDS_LOST`, as the manual says.

**Cost.** A write with so old an `after` can add no record. Its client has to look again.

**Test.** `LateWriteTest.aGuardFromBeforeACompaction...`. It fails with the fix taken out. There was no script.

[395](395.md) narrows this to compactions that may have dropped a deletion.

Status: fixed
