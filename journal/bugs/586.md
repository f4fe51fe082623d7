# 586. Witnesses that left one after the other took their evidence with them

- **Found by:** the tester of the recorded history, in the first build with [witnesses](../witnesses.md). No release had it.
- **How it showed:** While an office was down, both holders of its last position were replaced as voters, retired and switched off. It came back on old disks, and the next run was complete without 20 acknowledged writes.
- **Cause:** A former witness that has left is not waited for, on the reasoning that it is the one other node that may be lost. But that was granted to each in turn, and only the office itself could hand its position over.
- **Fix:** Before a replacement or a retirement, a voter reads every panel that names the node, and logs the positions. The office must pass them until a cutoff has.
- **What else was considered:** Waiting for all but one of the former witnesses would hold such an office up for ever. Having new witnesses fetch from former ones is a race with the operator who switches those off.
- **Cost:** One reading and one entry for each such change.
- **Test:** `WitnessesTest.anOfficeThatIsAwayWhileItsWitnessesLeave…`.

Status: fixed
