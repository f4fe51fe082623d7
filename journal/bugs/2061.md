# 2061. In a sheet without rows' numbers, `--header-line` lost the first record

- **Found by:** a tester of 46065827.
- **How it showed:** With a title, an empty row and the header in row 3, two of three records were saved.
- **Cause:** fastexcel counted such rows from 0.
- **Fix:** The sheet is now read by our own stream over its XML; [the design](../workbooks-and-parquet.md#reading-workbooks-without-fastexcel) says why. A row without a number follows the one before, from 1.
- **Cost:** Under `--row-numbers`, such a sheet's ids move by one.
- **Test:** `LoadBinaryFormatsTest.rowsWithoutNumbersCountFromOne`.

Status: fixed
