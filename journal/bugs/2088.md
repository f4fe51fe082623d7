# 2088. A workbook was refused if all its formulas gave empty text

- **Found by:** a tester of 46065827.
- **How it showed:** A column of checks that had found nothing stopped the load, even under `--exclude`.
- **Cause:** The library gave null for empty text, and doubts were raised before the columns were known.
- **Fix:** [1020](1020.md) took empty text for a result. Now a doubtful cell in an excluded column, a title or a total stops nothing either.
- **Cost:** None.
- **Test:** `LoadBinaryFormatsTest.emptyTextAndFalseAreResults` and `aDoubtfulCellThatIsNotLoadedStopsNothing`.

Status: fixed
