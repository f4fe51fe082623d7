# 126. An old interim result comes back after an erasure

Found by: the testers of histories and of results.

How it showed: once there was a new interim result, a voter served an earlier one again by its id, with the erased record's pairs.

Cause: a voter keeps the last four states, and dropped them only if a request came while there was no interim result at all.

Fix: each request first drops the states whose run has ended, or one of whose offices has retired or accepted a loss. An erasure ends every open run.

Cost: the interim result of a failed run can no longer be opened by its id once a later run offers one. Until the next such request, a dropped state's deleted files may stay mapped.

Test: `InterimEndpointsTest.anInterimResultThatAnErasureTookAwayDoesNotReturnWithTheNext`, which failed before the fix.

Script: both exit 0 on the fix.

Status: fixed
