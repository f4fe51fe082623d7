# Leads about voters and witnesses

These were read in the code, and not staged.

| Lead | Finding |
|---|---|
| An interrupt frees `RaftInbox`'s lock during an append | Refuted. Each request has its own thread, which no caller's interrupt reaches |
| A halted leader counts as leading in `EarlyElection` | Only slow. Raft's own timeout replaces it |
| A slow check-in applies its answer after `accept-loss` | It can close the gate again. The next write is refused and starts a check-in, which opens it. Nothing is lost |
| An office resumes from a snapshot of its memory while the witnesses of its lost writes are away | A gap in its clock now shows that: see [2564](bugs/2564.md). Without one, it is in the manual's fault model |
| Most clocks are slow for over 47 hours, and an extra night evicts a kept one | Mended: see [446](bugs/446.md) |
| A loss is stated too large | One cause was [2335](bugs/2335.md). Without proof, it is still overstated on purpose |
| A data folder of an earlier cluster passes for a member's | No bug. Another authority's folder is refused. Under the same one, taking the records is how offices outlast `voter found --anew`, and runs wait until an admin has confirmed the offices ([2013](bugs/2013.md)) |
| A leader whose state differs stops the cluster | On purpose, since any mending would guess which state is right: see [voters that differ](voters-that-differ.md). The runbook has the way out |
| A sender that waits for ever, in [1200](bugs/1200.md) | Mended. The wait for a snapshot's loading has a limit, after which the log is reopened |
