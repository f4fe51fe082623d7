# 169. A half-done replacement of a lost voter could not be given up

Found by: the tester of the operator's tools.

How it showed: the swapped command said that the lost voter was unreachable, and four offices stayed voters.

Cause: the swap was treated as a new replacement, which waits for the joining office.

Fix: the log notes the newcomer, and `VoterReplacement` removes it without waiting for anyone. At cluster version 1 it does so for a voter that Raft has not yet added.

Wrong guess: skipping the wait whenever both vote. A repeat would then remove a live voter for a dead newcomer.

Cost: one more name in the run log's state. At cluster version 1, giving up still waits for the lost voter once Raft has added the newcomer.

Test: `LostVotersTest.aHalfDoneReplacementOfALostVoterIsGivenUp`. The test fails with the fix taken out. Script: exits 0.

Status: fixed
