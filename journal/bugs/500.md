# 500. A restore of the voters could drop an office's earlier accepted losses for good

**Found by** `RollbacksTest`, in 2 of its first 12 seeds.

**How it showed.** An office had three accepted losses, and the voters were restored from before the first. Later runs stated only the third.

**Cause.** The office logs its losses again, one entry each, as soon as the emptied voters have a log. The restore fell between two of the entries, and wiped the earlier ones.
The last then took the log to the office's incarnation, so nothing seemed to be missing, and the office replaced its own list by the shorter one.

**Fix.** Each entry carries the losses before it, and the log takes those that it lacks in the same step.

**Cost.** None but for those bytes. It needs cluster version 3.

**Test.** `OfficeHistoriesTest.aRestoreBetweenTwoForgottenLossesTakesNeither`, and `RollbacksTest`.

Status: fixed
