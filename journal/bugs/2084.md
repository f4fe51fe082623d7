# 2084. A data frame's periods loaded as bare numbers

- **Found by:** a tester of 46065827.
- **How it showed:** 3 April 2019 was saved as `17989`.
- **Cause:** pandas names that type only in the file's metadata, which was not read.
- **Fix:** Such a column is refused by name, unless it is excluded.
- **Cost:** It must be exported as text or dates.
- **Test:** `ParquetReaderTest.periodsAreRefusedByName`.

Status: fixed
