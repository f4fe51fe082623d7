# 48. After a thousand runs, progress and fixed findings answer 404

Found by: the tester of results.

How it showed: They answered "There is no run 1." after a restart.

Cause: Fixed findings read the judged run's report, which had been forgotten.

Fix: They read no report. `RuleTimeline` keeps each change of rules for good.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `RuleSuccessionTest.theLogRemembersARenamingWhenItsRunsAreLongForgotten`; the 404 itself only by the script. The first of these failed when the fix was taken out of a copy: no change of rules remembered.

Script: exit 0 on the fix.

Status: fixed
