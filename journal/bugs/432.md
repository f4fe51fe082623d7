# 432. A half-done `voter replace` could not be given up while the run log was busy

Found by: the tester of the operator's tools.

How it showed: the joining office died as it opened its run log. While any office wrote every few seconds, swapping the names failed after three minutes with "does not lead a quorum of voters". The dead office stayed a voter, and could not be retired.

Cause: Ratis refuses every change of voters while it waits for a newcomer to catch up. It looks at a silent newcomer only after twice the election timeout without any event, and each logged position is one. So is the barrier of each retry.

Fix: when Ratis refuses a change because it waits for a newcomer that the change leaves out, `RatisServer` gives up the lead. The command's retry then succeeds at the next leader. A repeat of the addition leaves the wait alone.

Why it is safe: nothing is logged of that wait, and the newcomer counts for no majority yet. If it catches up just before the term ends, this is a leader's loss during an addition, which a crash can cause too. Voters still change one at a time.

Cost: one election when a replacement is given up in that state.

Test: `AbsentNewcomerTest.anAdditionThatRatisNeverGivesUpCanBeTakenBack`, which fails without the fix. The script and its control exit 0.

Status: fixed
