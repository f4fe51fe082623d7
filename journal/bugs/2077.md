# 2077. A Parquet map with structures as keys kept only its last entry

- **Found by:** a tester of 46065827.
- **How it showed:** One entry of three was saved.
- **Cause:** Such a key was named by `toString`, which was the same for all.
- **Fix:** It is named by its JSON. Two keys that still read alike refuse the column.
- **Cost:** None.
- **Test:** `ParquetReaderTest.aMapKeepsEachEntryWhateverItsKeys`.

Status: fixed
