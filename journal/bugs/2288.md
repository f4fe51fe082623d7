# 2288. A PostgreSQL view with a range of dates is refused

**Found by** the tester of the fixes to load and sync.

**How it showed.** A plain reader got exit 2 and "Turn dates into text with to_char" for a view that casts nothing.

**Cause.** The trial of [2049](2049.md) wrote the rows as JSON in each style. JSON writes a date alike in all, but a range as its text.

**Fix.** One statement first makes all rows in the style on trial, then sets ISO, and only then writes them.

**Tried or considered.** Comparing the binary form of the rows. Some types have none.

**Cost.** The server holds each trial's rows, on disk if they exceed `work_mem`. Not measured.

**Test.** `SyncPostgresTest.rangesOfDatesDoNotDependOnAStyle`.

Status: fixed
