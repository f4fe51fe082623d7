# 89. Full last rows were left out as footers

- **Found by:** the tester of files and reports.
- **How it showed:** Rows that began `12 Record Street` were dropped with exit 0.
- **Cause:** Only the first filled cell was looked at, with loose patterns.
- **Fix:** A footer has a label and only figures, or is a remark alone. A row that may be either is refused, and `--all-rows` says that it is a record.
- **Cost:** A total with other words in it is now refused, where it was dropped.
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** `reports_real_last_rows_taken_for_footers` exits 0.

Status: fixed
