# 322. A correction during an office's first load by 0.4.0 makes that old file pass for new

**Found by** the tester of the last fixes.

**How it showed.** After the upgrade the same file, packed, loaded with exit 0, undid two corrections and brought a deleted record back.

**Cause.** The fix of [225](225.md) took a difference from any version up to the first old load's end as proof of a new file. That span also holds what others wrote meanwhile, and 0.4.0 noted no load's start.

**Fix.** No file is taken for new any more. At such an office, an unknown file that would replace a record, or undo a deletion, needs `--new-files`.

**Tried or considered.** Release 0.5.0 looked for proof in the log: an id that had had no other version, or after a compaction, more rows than the first load could have had.
But compaction leaves the same records under the same numbers as if the file had never been loaded, so a small old file and a nightly correction give the same evidence.

**Cost.** The nightly jobs of such offices must add the option, which lifts only this guard. `OlderLoadCheck`, `Novelty`, `RecordHistory` and the API's `held_by` are gone.

**Test.** `LoadGuardsTest.aCompactedLogShowsACorrectionAmidAnyNumberOfOtherWrites`.

Status: fixed
