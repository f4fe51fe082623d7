# 2072. A table's format turned other cells' dates into percentages

- **Found by:** a tester of 46065827.
- **How it showed:** Every date was like `4355800.00%`.
- **Cause:** fastexcel put the formats under `dxfs` into one map with those of cells.
- **Fix:** The sheet is now read by our own stream over its XML; [the design](../workbooks-and-parquet.md#reading-workbooks-without-fastexcel) says why. It reads only the list `numFmts`.
- **Cost:** None.
- **Test:** `LoadBinaryFormatsTest.eachFormOfACellGivesItsValue`.

Status: fixed
