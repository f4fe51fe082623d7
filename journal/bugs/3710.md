# 3710. A late check-in reopened an office that had found its loss

**Found by** reading the code.

**How it showed.** A check-in had heard no witness, and was about to pass. A cutoff found the loss meanwhile. The check-in then opened the gate, and deleted the note of the loss.

**Cause.** The last to finish decided, and not the last to ask.

**Fix.** The gate counts its closings. A check-in that began before one opens nothing, and is made again.

**Test.** `CatchingUpTest.aCheckInThatBeganBeforeALossWasFoundOpensNothing`.

Status: fixed
