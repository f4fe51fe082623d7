# 90. `--dates` rewrote parcel numbers

- **Found by:** the tester of files and reports.
- **How it showed:** `10-12-0045` was saved as `0045-12-10`.
- **Cause:** Any four digits were a year, in any column.
- **Fix:** Only real days of 1500 to 2199 are rewritten. `load` refuses a column that has both dates and look-alikes, which also shows a wrong order. `--date-columns` names the columns.
- **Cost:** A column in which every parcel number is also a real day cannot be told, and needs `--date-columns`. `sync` got the check with [253](253.md).
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** `reports_dates_option_rewrites_parcel_numbers` exits 0.

Status: fixed
