# 1020. A formula without a result loaded as 0 or empty, if another had one

- **Found by:** reading, with [870](870.md). It was never released.
- **How it showed:** XlsxWriter was given the results of some formulas. The others were saved as `0`, with exit 0. A formula with no value, or an empty one, gave no field.
- **Cause:** A guess: one saved result stood for all. The library hides a cell's type, which alone tells empty text (`t="str"`) from a missing number.
- **Fix:** Each formula needs its own result. If one is empty, `DoubtfulCells` reads the sheet's XML again for the types. So a sheet whose formulas all give empty text now loads, where it was refused.
  A sheet with only formulas no longer passes for a spare one.
- **Cost:** That second reading. And in a workbook that asks to be calculated, a true 0 is refused too, since it is the same bytes.
- **Beside it:** A workbook without styles failed with "null not found". It now loads, unless a number names a style, since that may be a date.
- **Left:** A program that saves 0, or an old result, and does not ask for a calculation leaves no evidence.
- **Looked at, and left:** Codes that are nearly all real days ([872](872.md)), and the headers of [546](546.md). The same bytes are a sound table for another user, so any further rule would be a guess.
- **Test:** `LoadBinaryFormatsTest.oneFormulaWithoutAResultIsRefusedAmongOthers` and the three after it. All failed before.

Status: fixed
