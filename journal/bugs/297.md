# 297. After the upgrade, `--date-columns` changes ids and doubles the office

**Found by** the tester of the last fixes to writes.

**How it showed.** A job with a date in its key was told to add that option, and then saved every record again.

**Cause.** The fix of [97](97.md) let the option rewrite key columns, which `--dates` never did.

**Fix.** No option for dates changes an id. `load` says that the column is left as written.

**Cost.** Dates in an id stay as written, as in 0.4.0.

**Test.** `LoadAmbiguityTest`, which fails without the fix. The tester's script exits 0.

Status: fixed
