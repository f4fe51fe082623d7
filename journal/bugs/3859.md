# 3859. `sync` refuses a column of dotted dates that `load` reads

- **Found by:** a tester of the fix for [2912](2912.md).
- **How it showed:** Under `--dates`, 200 rows such as `23.03.06 - 14.04.19` were refused, though many values can be no time and all are days. Nothing is changed, and the message names `--dotted dates`.
- **Cause:** `load` now judges the whole column, and reads the file again. `sync` has nowhere to keep such a judgement.
- **Fix:** None yet for `sync`. Judging anew in each pass is unsound: a pass of `--follow` sees only the changed rows, and would save as written what the last full pass saved as a date. A full pass would have to record its judgement with the source, for later passes and for `check`.
- **Test:** `SyncSqliteTest.aColumnOfDottedDatesThatCanBeNoTimesNeedsNoOption`.

Status: open
