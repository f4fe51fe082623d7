# 2361: With all hubs unfit, a cell stays on one

**Found by.** A tester of 46065827, without a script.

**Cause.** `Cells` never considered a move while a standby had a copy, even if that standby was unfit too, and an office was fit.

**Fix.** The cell then moves to a fit office, and its standbys are released. If no member at all is fit, it stays on its hub, with or without a copy.

**Cost.** The move resends the cell.

**Test.** `StandbysTest.aCellLeavesUnfitHubsForAFitOffice`, which failed before.

Status: fixed
