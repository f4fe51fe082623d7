# 2423. `--dates` leaves dates within text, and those that begin with the month's name

**Found by** a tester of 46065827.

**How it showed.** In a named column, `filed 3/4/2019` and `March 14, 19` were saved as written.

**Cause.** Only whole cells that began with a number were read.

**Fix.** Both are rewritten in the named columns, and count in the checks of the order and the century.

**Cost.** Such records change at the next load or pass.

**Test.** Rows of `LoadAmbiguityTest`, seen to fail without the fix. One row that expected the old note now expects the date.

Status: fixed
