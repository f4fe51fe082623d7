# 242. A client that numbers its polls never finishes a slow erasure

**Found by** the tester of the fixes to late requests.

**How it showed.** Each poll with a higher `Nearjoin-Attempt` ended the erasure that it asked about, which then began again.

**Cause.** The fix of [178](178.md) fenced every entry of the job by the attempt that began it.

**Fix.** Once an erasure's bound is logged, its entries pass no fence: the bound already spares later records.

**Cost.** None.

**Test.** `BegunCallTest`, which fails without the fix. The tester's script exits 0.

Status: fixed
