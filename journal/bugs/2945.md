# 2945: A workbook's 0 under an accounting format with a unit was saved as "-0 m²"

**Found by.** The tester of the fix of 2883, with which it came.

**Cause.** Such a format shows zero as a dash, by the section `"-"??`. Once the first section kept its unit, that section was used too, and its dash was taken for the start of a code.

**Fix.** A zero is written by the first section, if its own differs from that in its text only by a dash, or has only a dash.

**Test.** Two rows of `CellFormatTest`, which failed before the fix.

Status: fixed
