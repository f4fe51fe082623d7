# 264. `guarded` lets differences and cell references through

**Found by** the tester of the clients.

**How it showed.** The ids `+12-34` and `-A1` were written as they are, and a spreadsheet would show another number. None was run.

**Cause.** The guard spared any sign before letters, digits and hyphens, for the sake of ids in base 64.

**Fix.** It spares them only if they are no cell, and no difference of numbers and cells.

**Tried or considered.** Guarding every sign would change one in 64 such ids in the files of scripts. A spreadsheet shows an error for those, and never a wrong id; `spreadsheet` guards them too.

**Cost.** Such ids get an apostrophe in a file.

**Test.** `FormulaGuardTest.sumsAndCellsAfterASignAreGuarded`.
The test fails with the fix taken out.

Status: fixed
