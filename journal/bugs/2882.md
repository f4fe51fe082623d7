# 2882. An option could name a missing column, if the name ended in a number in brackets

**Found by** the tester of clients, on real processes.

**How it showed.** Beside the columns `Tax` and `Tax (2019)`, `--exclude 'Tax (2091)'` exited 0 with no note, and the column that was meant was saved.

**Cause.** To allow `entry (2)` for the second `entry`, `Columns.lacking` ignored any number in brackets.

**Fix.** It accepts the table's names and those that its fields really get.

**Cost.** `sync` now refuses such a name too. In JSON it gets the note of any field that no record has.

**Test.** Rows of `LoadAmbiguityTest`. Four failed without the fix.

Status: fixed
