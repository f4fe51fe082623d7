# 2091. Four kinds of valid workbook were called damaged

- **Found by:** a tester of 46065827.
- **How it showed:** A Strict one, one with ISO dates, one without styles, and one with `US$` in a shared formula.
- **Cause:** fastexcel knew one namespace and no type `d`, demanded styles, and parsed formulas.
- **Fix:** The sheet is now read by our own stream over its XML; [the design](../workbooks-and-parquet.md#reading-workbooks-without-fastexcel) says why. It goes by local names, reads ISO dates, and parses no formula.
- **Cost:** None.
- **Test:** `LoadBinaryFormatsTest.eachFormOfACellGivesItsValue`.

Status: fixed
