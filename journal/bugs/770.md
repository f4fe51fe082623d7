# 770. A leader with a full disk failed a large run, and blamed its heap

- **Found by:** reading, after [732](732.md), and then staged. It was never released.
- **How it showed:** The run failed with "Set -Xmx". The leader kept the lead, so the next run would have failed too.
- **Cause:** A scratch file that the disk refused stayed on the heap. The heap's budget ran out before the first write whose failure leads to a handover.
- **Fix:** The refusal is an error, and the write is repeated with the answer still in hand. That counts as a wait for the leader's disk, so the lead passes on.
  A voter that no longer leads now frees its findings and scratch files. It had kept them until it led again: some gigabytes of the disk that was full.
- **What else was considered:** Failing the attempt would fetch all findings again for each try. Waiting inside `Scratch` would block the compute pool, which an owner shares and which takes no interrupt.
- **Cost:** A leader whose work folder is full now waits even if its heap would have sufficed. A night's findings never reach the disk.
- **Test:** `BoundedJoinTest.aLeaderWithAFullDiskWaitsForItAndDoesNotBlameTheHeap`.

Status: fixed
