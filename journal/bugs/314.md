# 314. A finding that was parted and then reopened is never fixed

Found by: the tester of the fixes to verdicts.

How it showed: a stricter threshold parted a cluster, an edit made two of it match again, and after a deletion they were in no list.

Cause: nothing led the leader to the old cluster's verdict, so it never logged that they matched again.

Fix: after each run it looks at every confirmed cluster of three or more that new terms have parted. A pair needs no such look, since it returns as the same subject.

Cost: a few look-ups each night for each such cluster, which was not timed.

Test: `FindingsTest.recordsThatWerePartedAndThenReopenedCanStillBeFixed`.
The test fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
