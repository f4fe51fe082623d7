# 2443. `--decimal-comma` is applied twice under a path

**Found by** the tester of the fixes of load and verdicts. It came with the fix of 2427.

**How it showed.** `1,250` was saved as `1250` if another option named a path at or above it.

**Cause.** Each path applied the comma, and then the top-level column did.

**Fix.** Of the names that cover a value, only the outermost applies it (`CellRules.at`), in JSON and Parquet. In a feature, `properties.a` and `a` are one place.

**Cost.** None known.

**Test.** Rows of `LoadAmbiguityTest.isSavedAsMeant`, which failed without the fix. None is for Parquet.

Status: fixed
