# 395. A compaction during a `load` or a pass leaves all its remaining new rows out

**Found by** the tester of the latest fixes.

**How it showed.** A new cluster's first two runs completed during a long load of new ids, and nobody else wrote. `load` saved 7,597 of 60,000 rows, blamed others, and then needed `--force`. A pass saved as few, but exited 0 with "59,999 added".

**Cause.** The fix of [355](355.md) counted every absent id as deleted once `after` lay before the horizon. A series renews its mark with each answer, but not its `after`, so it never got the `RECORDS_LOST` that was meant for it.

**Fix.** The store remembers the last deletion that a compaction dropped, and doubts an absent id only if that came after `after`. A write with a mark then gets `RECORDS_LOST`, so a load or a pass fails with exit 7 and says how much is confirmed.

**Considered.** Refusing every write whose `after` lies before the horizon would fail these loads too, though nothing was deleted. Storing the number would change the log's format, which release 0.4.0 reads, so after a start the horizon stands in for it.

**Cost.** One bit of memory for each dead version. A load or a pass still fails if a compaction passes its start, and either drops a deletion made since or is followed by a restart. The next pass sends the rest. The load then needs `--force`, as does any that broke off before a compaction.

**Test.** `LateWriteTest.aSeriesGoesOnAdding...` and `aSeriesFailsRatherThan...`; both fail with the fix taken out. `WriteGuardTest.aDroppedDeletionStaysInDoubt...` keeps 355 closed. The tester's script exits 0 for `load` and for `sync`. With a deletion added to it, both commands exit 7.

Status: fixed
