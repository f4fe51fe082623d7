# 2426. Paths do not reach into Parquet's structures, and `24:00:00` refuses a file

**Found by** a tester of 46065827.

**How it showed.** `--id-column parcel.number` and `--exclude owners.phone` were refused, as was a time at the end of the day.

**Cause.** Only top-level columns had names, and Java has no such time.

**Fix.** `NestedColumns` finds paths in the schema, and treats their values as in JSON. The end of the day is told by its stored number.

**Test.** `ParquetReaderTest.pathsLeadIntoStructures`, seen to fail without the fix, and `theEndOfADayIsATime`.

Status: fixed
