# 2263. An array formula's cells without a result loaded as 0

- **Found by:** the tester of the fixes to load and sync.
- **How it showed:** The prices 2000, 0 and 0, from a workbook that asked to be calculated.
- **Cause:** Only an array's first cell states its formula, and the fix of 2087 forgot the ranges.
- **Fix:** `SheetRows` keeps, for each column, the last row that an array fills. A cell needs one look-up, however many arrays there are.
- **Cost:** 73 KB for each sheet that is being read.
- **Test:** `LoadBinaryFormatsTest.everyCellOfAnArrayFormulaNeedsItsResult`.

Status: fixed
