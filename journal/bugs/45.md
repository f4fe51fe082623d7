# 45. After a change of settings, findings can never be fixed

Found by: the tester of results.

How it showed: All fixed findings vanished, and no older one was fixed again.

Cause: The settings of the judged run were compared with those of the run being read.

Fix: The leader logs which records a change has parted, in the run in which it does. Any other record that matches nothing is fixed. A lower threshold or a new name excuses none. A correction in the very night of a stricter setting still does not count.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `FindingsTest.aFindingIsFixedByACorrectionButNotByAnEditThatStillMatchesOrByANewThreshold`, `VerdictModelTest`. It was not run on the old code.

Script: exit 0 on the fix.

Status: fixed as it was shown. The README's known issues have what remains.
