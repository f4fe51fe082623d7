# 870. Every formula of a workbook from XlsxWriter was loaded as 0

- **Found by:** loading workbooks from XlsxWriter and pandas, before the feature's release.
- **How it showed:** `=HYPERLINK("#A1","deed 7")` and `=6*7` were saved as `0`, with exit 0.
- **Cause:** Only a missing result counted as uncalculated. XlsxWriter saves a 0, and asks whoever opens the file to calculate it.
- **Fix:** In a workbook that asks so (`fullCalcOnLoad`), a 0 is no result, and a sheet with no other is refused. Refusing zeros in any workbook would hit a true total of 0.
- **Left:** If the writer was given results for only some formulas, the others still loaded as 0, until [1020](1020.md).
- **Test:** `LoadBinaryFormatsTest.aZeroIsNoResultInAWorkbookThatAwaitsCalculation`.

Status: fixed
