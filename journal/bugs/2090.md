# 2090. Files from fastparquet were refused as damaged

- **Found by:** a tester of 46065827.
- **How it showed:** "PLAIN value section does not end with its values; leftover bytes: 8".
- **Cause:** That writer ends each data page in eight zeros, and Hardwood 1.1.0 allows none.
- **Fix:** On that failure, `UnpaddedCopy` writes the pages without the zeros to a temporary file, which the library reads with all its checks.
- **Tried or considered:** Hardwood 1.0.1 lacks the check, which also finds damage, and has no writer for our tests.
- **Cost:** A copy for each pass over such a file. It uses internal classes of Hardwood, so an update may need changes. fastparquet's source was read, but it was not run.
- **Test:** `ParquetReaderTest.onlyEightZerosMayFollowAPagesValues`.

Status: fixed
