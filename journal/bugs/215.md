# 215. A new leader moves a working cell at once

**Found by** the tester of the core.

**How it showed.** In a first run, with the owner down for 20 s, a new leader moved its cell after 10 ticks instead of 900.

**Cause.** Only the leader's memory knows that an owner holds work.

**Fix.** None yet. The run log should keep that an owner has worked, and how often its cell has moved.

**Cost.** The result is right, but the cell's signatures are sent again.

**Test.** `SignatureJoinTest.aNewLeaderLeavesACellWithTheOwnerThatHoldsItsWork` is expected to fail.

Status: open
