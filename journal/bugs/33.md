# 33. A verdict is hidden although its records have not changed

Found by: the tester of known issues.

How it showed: An office lost `work`, named a record by a later write, and went away. The verdict was hidden, and *Judge all* replaced it.

Cause: Only the office could link the two names.

Fix: A word stores its cutoffs. A name between the judged one and that cutoff has the judged tokens, so no office is asked.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictKeepingTest.aVerdictOnRecordsThatWereNotWrittenSinceNeedsNoOffice`, and `VerdictChecker`, which no longer excuses a hidden verdict. The first of these failed when the fix was taken out of a copy: the cutoffs ignored.

Script: exit 0 on the fix.

Status: fixed
