# 2070. A format's first section was used although its condition failed

- **Found by:** a tester of 46065827.
- **How it showed:** 6520 under `[>99999]00000-0000;00000` gave `00000-6520`, and a day under `[=0]"";yyyy-mm-dd` its number.
- **Cause:** Only `[<=N]` was known as a condition.
- **Fix:** `CellFormat` reads all six comparisons, in up to three sections.
- **Cost:** Such cells are saved otherwise than before. Where they are ids, the old records must be deleted.
- **Test:** Rows of `CellFormatTest`.

Status: fixed
