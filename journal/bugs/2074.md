# 2074. Formulas without a result loaded as 0 or nothing, if another had one

- **Found by:** a tester of 46065827.
- **How it showed:** Three prices were saved as 2000, 0 and 0.
- **Cause:** One flag said for the whole sheet whether it had been calculated.
- **Fix:** [1020](1020.md) already judged each formula. `StoredCell` now does so in one pass, and the doubt refuses the file only if the cell is to be loaded.
- **Cost:** A true 0 is refused in a workbook that asks to be calculated. A stale result other than 0 looks like any other, and is loaded.
- **Test:** `LoadBinaryFormatsTest.oneFormulaWithoutAResultIsRefusedAmongOthers`.

Status: fixed
