# 386. A replaced verdict resurfaces after three changes of rules, and fixes untouched records

Found by: the tester of the fixes to verdicts.

How it showed: a pair was confirmed under two names of a loose rule, and then parted. When all rules were removed, long after, both records were fixed.

Cause: the first verdict counted again, and lapsed in the oldest kept run. It was taken to have held until the run before that, where the settings were the same.

Fix: a verdict is taken to have held only where it was seen to, and its records count as parted if the settings have changed since. See [383](383.md).

Cost: if the leader misses every kept run in which a verdict held, it compares the records under the settings of the judged run.

Test: `FindingsTest.aVerdictThatCountsAgainAfterItsRunsAreGoneFixesNoUntouchedRecord`.
The test fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
