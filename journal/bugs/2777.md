# 2777. A formula loaded as its saved result in a workbook that says that it is stale

**Found by** reading the code.

**How it showed.** In a test, a workbook with `calcCompleted="0"` loaded `=6*7` as 41, with exit 0.

**Cause.** That attribute, which says that the workbook was saved before its calculation had ended, was not read.

**Fix.** A formula in such a workbook is refused with its cell, unless its column is left out.

**Cost.** Its results may all have been right. `fullCalcOnLoad` is no such sign, since libraries set it in every file: there only a 0 is refused, as since [870](870.md).

**Test.** `LoadBinaryFormatsTest.noResultCountsInAWorkbookThatWasSavedBeforeItsCalculation` failed without the fix.

Status: fixed
