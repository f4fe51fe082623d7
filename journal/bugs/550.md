# 550. `--dates` still left some dates as written

**How it showed.** `sync` saved up to ten years of two digits among whole dates in a named column, with a note. Both commands passed over Oracle's `14-MAR-19 10.15.00.000000 AM`, `14MAR19`, `3. 4. 2019` and `3/4/19, 10:15`.

**Cause.** The few were taken for typing errors, which should stop nothing. The patterns knew one separator of each kind, and times only with a colon.

**Fix.** `sync` refuses any such year, as `load` does. The patterns take those forms.

**Cost.** One typed `3/4/19` stops a source until it has `--years-from`. Records with the new forms are rewritten. Dates within other text, or with the month's name first, stay as written.

**Test.** `SyncSqliteTest.oneShortYearAmongWholeDatesNeedsItsCentury`, and rows of `LoadAmbiguityTest`.

Status: fixed
