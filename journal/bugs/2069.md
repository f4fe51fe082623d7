# 2069. `--decimal-comma` changed a workbook's ids

- **Found by:** a tester of 46065827.
- **How it showed:** The ids 12.1 and 12.2 were saved again as `12,1` and `12,2`.
- **Cause:** Typed numbers were written with a comma, for the option to turn back, which it never does in an id.
- **Fix:** The sheet's copy marks typed numbers (`MarkedCells`), and the option leaves them alone, as it does Parquet's.
- **Cost:** Records with such ids must be deleted.
- **Test:** `LoadBinaryFormatsTest.aDecimalCommaChangesOnlyTextOutsideTheId`.

Status: fixed
