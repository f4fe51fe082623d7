# 2081. An inline string gained its phonetic guide or its indentation

- **Found by:** a tester of 46065827.
- **How it showed:** `横浜` was saved as `横浜ヨコハマ`.
- **Cause:** fastexcel took all characters under `is`.
- **Fix:** The sheet is now read by our own stream over its XML; [the design](../workbooks-and-parquet.md#reading-workbooks-without-fastexcel) says why. Inline and shared strings have one parser, which takes only their runs.
- **Cost:** None.
- **Test:** `LoadBinaryFormatsTest.eachFormOfACellGivesItsValue`.

Status: fixed
