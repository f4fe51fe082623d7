# Leads about voters and witnesses

These were read in the code, and not staged.

| Lead | Finding |
|---|---|
| An interrupt frees `RaftInbox`'s lock during an append | Refuted. Each request has its own thread, which no caller's interrupt reaches |
| A halted leader counts as leading in `EarlyElection` | Only slow. Raft's own timeout replaces it |
| A slow check-in applies its answer after `accept-loss` | It can close the gate again. The next write is refused and starts a check-in, which opens it. Nothing is lost |
| An office resumes from a snapshot of its memory while the witnesses of its lost writes are away | Open. No node that answers can tell it from one that ran on. Only waiting for every witness would, which brings back [2029](bugs/2029.md) |
| Most clocks are slow for over 47 hours, and an extra night evicts a kept one | Mended: see [446](bugs/446.md) |
| A loss is stated too large | One cause was [2335](bugs/2335.md). Without proof, it is still overstated on purpose |
| A data folder of an earlier cluster passes for a member's | At a founding, its roster or writes now stop runs until the offices are confirmed ([2013](bugs/2013.md)). Its records still pass afterwards |
| A leader whose state differs stops the cluster | Not mended. The runbook has the way out |
| A sender that waits for ever, in [1200](bugs/1200.md) | A call's patience bounds silence, but not a live handler. `SnapshotInstaller` waits without a limit until the snapshot is loaded. That fits the seed, but is not shown to be its cause |
