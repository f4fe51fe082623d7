# 322. A correction during an office's first load by 0.4.0 makes that old file pass for new

**Found by** the tester of the last fixes.

**How it showed.** After the upgrade the same file, packed, loaded with exit 0, undid two corrections and brought a deleted record back.

**Cause.** The fix of [225](225.md) took a difference from any version up to the first old load's end as proof of a new file. That span also holds what others wrote meanwhile, and 0.4.0 noted no load's start.

**Fix.** `OlderLoadCheck` takes such a difference as proof only if the log shows that the id never had another version. Any other counts as a change that the file would undo, so the correction itself is safe too.
A compacted log does not show that. There the file passes if its rows and those differences need more writes than the office had made by that load's end, or if it changes a version from further before that end than twice its rows.

**Tried or considered.** Counting alone, as first proposed, passes full exports only. Refusing all that a compacted log cannot prove would stop every nightly job, since a log is compacted within 30 days; each would then carry `--new-files`, and lose the whole guard.

**What remains.** After a compaction, the first load's file can still pass if, during that load, another writer changed one of its rows and made more writes than it has rows. So can the file of a load that ran beside the first.
Compaction leaves the same records under the same numbers as if the file had never been loaded, so only refusing every such file would stop that.
A second reading found no narrower refusal: a small nightly file that corrects an old record gives the office the same evidence.

**Cost.** The file is compared once, where it was up to twice. A new file whose only corrections are to records that had been replaced before, or in a compacted log to those just before the first load's end, now needs `--new-files`.

**Test.** `LoadGuardsTest.aCorrectionDuringTheFirstLoadOfRelease040MakesNoOldFileNew`, `aWholeLogShows...` and `afterACompactionASmallFile...`. They fail with the fix taken out. The tester's script exits 0.

Status: open, only after a compaction and beside such a writer. `aCompactedLogShows...` is expected to fail.
