# 2201. A leader commits in a run log that has closed

**Found by** `CloseDuringElectionTest`, once in CI. A tester could not repeat it in 600 trials, and then provoked it with a pause in a patched Ratis.

**How it showed.** The leader's thread died with "SegmentedRaftLog is expected to be opened but it is CLOSED". By the code, a real node only prints that.

**Cause.** Ratis's close takes no lock, and does not wait for the thread that commits. Before a close we made a follower only of a candidate.

**Fix.** `OpenLog.stepDown` does so for a leader too. It holds the lock under which that thread handles each event, and the thread checks under the same lock that it still leads.

**Test.** `CloseDuringCommitTest` holds the close at Ratis's first step, submits an entry, and holds the leader's thread at the top of `updateCommitIndex` until the log has closed. Without the fix it failed with the trace from CI. `CloseDuringElectionTest` is unchanged.

**Wrong guess.** Holding the leader's thread before the close would have shown nothing: the old code took the same lock to look for a candidate, and so waited for it. The commit must begin after that look.

**Cost.** Nothing was measured. A write under way is refused a moment sooner, with the same unknown outcome as at any change of leader.

Status: fixed
