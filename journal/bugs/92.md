# 92. A second, different header was saved as a record

- **Found by:** the tester of files and reports.
- **How it showed:** The rows under it got the wrong ids.
- **Cause:** Only an identical header was recognised.
- **Fix:** The same header in any case is passed over. A row without a digit in its id that has two of the columns' names, or only words and the id column's name, is refused. So is a changed title above a repeated header.
- **Cost:** A header that shares no name with the first still cannot be told from a record.
- **Test:** `LoadAmbiguityTest`. Seen to fail on 0.4.0.
- **Script:** `reports_joined_files_with_other_header` exits 0.

Status: fixed
