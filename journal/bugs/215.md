# 215. A new leader moves a working cell at once

**Found by** the tester of the core.

**How it showed.** In a first run, with the owner down for 20 s, a new leader moved its cell after 10 ticks instead of 900.

**Cause.** Only the leader's memory knew that an owner held work, and how often its cell had moved.

**Fix.** Both are a value that the run log keeps for the join (`CellHistory`). A leader of 0.4.0 ignores it.

**Cost.** One small entry for each cell in a run from nothing, and one for each move.

**Test.** `SignatureJoinTest.aNewLeaderLeavesACellWithTheOwnerThatHoldsItsWork`. It slept for three seconds, and now counts the new leader's tries. The tester's script exits 0.

Status: fixed
