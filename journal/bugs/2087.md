# 2087. Array formulas made a load quadratic

- **Found by:** a tester of 46065827.
- **How it showed:** 100,000 rows had not loaded after 330 s.
- **Cause:** fastexcel searched all earlier array formulas for each cell.
- **Fix:** The sheet is now read by our own stream over its XML; [the design](../workbooks-and-parquet.md#reading-workbooks-without-fastexcel) says why. It keeps nothing of a formula but that the cell has one.
- **Cost:** None.
- **Test:** `LoadBinaryFormatsTest.arrayFormulasCostAboutAsMuchAsPlainOnes` compares the processor time of 100,000 of each.

Status: fixed
