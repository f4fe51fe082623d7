# 50. An interim result whose run has failed refuses verdicts

Found by: the tester of results.

How it showed: It was still offered, and every verdict got 503.

Cause: The log accepted verdicts only on running and kept runs.

Fix: From cluster version 2 it accepts them on the interim result on offer. A verdict on one that has gone gets 404, since trying again cannot help.

Cost: none.

Test: `VerdictModelTest`, which cancels the run before it judges. The first of these failed when the fix was taken out of a copy: verdicts on such a result refused.

Script: exit 0 on the fix.

Status: fixed
