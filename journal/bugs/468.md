# 468. Rows that end in a delimiter were refused

**How it showed.** The message advised quotes.

**Cause.** Every row had to be as wide as the header.

**Fix.** Empty cells at the end of the rows, or of the header, do not count, if all rows are equally wide.

**Tried or considered.** Dropping them row by row would hide a comma without quotes in a row whose last cell is empty.

**Test.** Rows of `LoadAmbiguityTest`.

Status: fixed
