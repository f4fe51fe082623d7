# 322. A correction during an office's first load by 0.4.0 makes that old file pass for new

**Found by** the tester of the last fixes.

**How it showed.** After the upgrade the same file, packed, loaded with exit 0, undid two corrections and brought a deleted record back.

**Cause.** The fix of [225](225.md) takes a difference from any version up to the first old load's end as proof of a new file. That span also holds what others wrote meanwhile.

**Fix.** None tried yet. Release 0.4.0 noted no load's start. Left to try: require more such differences than the load's rows leave room for among its writes.

**Test.** `LoadGuardsTest.aCorrectionDuringTheFirstLoadOfRelease040MakesNoOldFileNew` is expected to fail.

Status: open
