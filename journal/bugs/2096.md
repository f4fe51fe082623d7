# 2096. A Parquet file of 2 MB exhausted a heap of 256 MB

- **Found by:** a tester of 46065827.
- **How it showed:** 120,000 rows of 2.5 KB were called damaged.
- **Cause:** Hardwood reckons 16 bytes for any text as it sizes a batch, and we reserved only the compressed size.
- **Fix:** Batches have 128 rows, which is 32 MB of the longest records. A file reserves the columns that are read, as stored, and the three largest pages of each, unpacked.
- **Cost:** The size is set through an internal property of Hardwood, which the test pins.
- **Test:** `ParquetReaderTest.longTextsNeedNoLargeHeap`.

Status: fixed
