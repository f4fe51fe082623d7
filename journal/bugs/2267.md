# 2267. A Parquet file with NaN in the notes of pandas was called damaged

- **Found by:** the tester of the fixes to load and sync.
- **How it showed:** Exit 2, with the advice to get a whole copy.
- **Cause:** Python writes `NaN` and `Infinity` into JSON, and the notes were parsed strictly.
- **Fix:** The parser accepts those in the notes.
- **Cost:** None.
- **Test:** `ParquetReaderTest.theNotesOfPandasMayHoldNaN`.

Status: fixed
