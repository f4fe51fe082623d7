# 2083. Early days shifted in a file in Spark's old calendar

- **Found by:** a tester of 46065827.
- **How it showed:** 15 June 1550 was saved as `1550-06-25`.
- **Cause:** The file's metadata was not read.
- **Fix:** `WriterNotes` knows Spark's marks and its releases before 3. In such a file, a day before 15 October 1582 or a time before 1900 refuses its column.
- **Cost:** Such a column must be exported as text. Spark itself was not run.
- **Test:** `ParquetReaderTest.onlyEarlyDaysOfSparksOldCalendarAreRefused`.

Status: fixed
