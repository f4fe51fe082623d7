# 95. With `--row-numbers`, a title of two cells was taken for the header

- **Found by:** the tester of files and reports.
- **How it showed:** The header became record 1, and paired with another office's.
- **Cause:** The first row with two cells was always the header.
- **Fix:** `TableStart` refuses if a later row is fuller, if the first has a figure and the next none, or if another delimiter fits as well.
- **Rejected on paper:** Choosing the fullest row would take a record for the header where a column has no name.
- **Cost:** Under `--row-numbers`, only a first column of row numbers may lack a name. A title as wide as the table, and all words, is told only if some column has a digit in every row.
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** `reports_row_numbers_title_as_header` exits 0.

Status: fixed
