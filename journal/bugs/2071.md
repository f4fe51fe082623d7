# 2071. A code lost its letters if its format had `General`

- **Found by:** a tester of 46065827.
- **How it showed:** `"P-"General` gave `7`, and the blocks `A12` and `B12` were both `12`. `Rs. #,##0` made a date.
- **Cause:** Only a few shapes of format counted as codes, and all others lost their literals.
- **Fix:** Every number keeps its literals, unless it is an amount, a percentage, a vulgar fraction or has an exponent. A format with `#` or a stray word before its digits is no date.
- **Cost:** Such cells are saved otherwise than before. Where they are ids, the old records must be deleted.
- **Test:** Rows of `CellFormatTest`.

Status: fixed
