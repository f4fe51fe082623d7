# Branches of the record log

**Problem.** A store that goes back gives its sequence numbers out again. Only the running hash showed that, and compaction drops the hashes before its horizon.
So two questions had no answer: is this position in my history, and where does the lost history part from mine? Two note files guessed: `confirmed-writes` and `confirming-log`.
One guess hid a loss ([430](bugs/430.md)), the opposite guess invented one ([447](bugs/447.md)), and without its note a store counted new writes as surviving ([405](bugs/405.md)).

## Options

| Option | Outcome |
|---|---|
| An id for each founding of the voters | Not built. It misses runs on an older backup of the same founding, and says nothing of where histories part |
| Keep every hash | 8 bytes for each commit, for ever. It answers the first question. For the second the voters would need them all too |
| State a loss only from a cutoff whose hash verifies | Never too small, but every restore of a backup would be stated from the night before, or from 0. It is the fallback |
| A list of branches, as PostgreSQL has timelines | Chosen. One process writes a branch, so the shorter of two copies of a branch is the start of the longer |

## Decisions

- **A branch is logged with its first write, not at the start.** A store that was started on old disks and stopped again must still take a later backup without `--replace`.
- **But the voters learn of it at check-in.** Its id and its start are known from the opening on. Told only after the first write, it would be unknown to them just when a failover and a rollback coincide, and the loss would be stated from far back.
- **Each branch names its parent.** The first design kept one list beside each logged position. That needed a second list for a displaced position, a third in `pending-check`, and a tail in every report.
  With parents, the voters keep one bag for each office, whose order and age do not matter, and a position carries only an id.
- **The voters' bag is bounded:** 32 ancestors each of the logged and of the newest branch, and the 8 newest. A gap only makes the loss begin earlier.
- **The hash decides while it is kept,** and the branch after that. So a position that was logged without its branch, by a cluster at an earlier version, is no false loss.
- **Writes from before the first branch are proven only by a hash.** Their loss is stated from the last kept cutoff that verifies, or from 0. A compacted position among them passes if the store's first branch begins after it, unless an old `confirming-log` doubts it.
  Refusing it would stop every office after the restore of a backup of the voters from before the upgrade. Until the cluster version allows branches, an upgraded office does not compact, and so keeps its hashes.

## A process that is resumed from a snapshot of its memory

It writes one branch twice, which breaks the rule that the design rests on. Beginning a new branch when a write finds no witness does not help: by then the write is in the old one.
So a branch also records the last write of its parent that had been witnessed, and no later one counts as surviving unless a hash proves it.
A process ends its branch in that way when a write finds no witness, when it finds a loss, and when it stops. If the hash fails inside a branch that has no such record, the loss is stated from the branch's start.

A process that is killed or backed up before any of those three leaves the same fact in a mark beside the log ([710](bugs/710.md)).
No real snapshot of memory was tried; the tests give a store a lost position in its own branch.

## Cost

| What | Bytes |
|---|---|
| In the record log, for each process that writes | 39 to 49 |
| An entry of the run log at each start of a node | 144 |
| A cutoff's request, and its answer | 151 and 150, from 134 and 131 |

The last two rows are encoded messages for an office of 4 million writes.

## Checks

`BranchesTest` holds a store to a model through restores, compactions and erasures. `RollbacksTest` does so for a cluster, with restores of the voter and writes while cut off, and demands the exact write at which each loss begins.
Its first 12 seeds found [500](bugs/500.md). They also showed a loss stated from 0 that could have been stated from 11: an office told the voters only of the branches since its logged position, and a restored log lacked the earlier ones.

Five processes of 0.5.0 were upgraded one by one, with a loss accepted at each stage:

| Stage | True | Stated |
|---|---|---|
| New office, old voters | From 4 | From 0: those voters name no cutoffs |
| Old office, new voters | From 4 | From 4 |
| All new: a backup restored, 20 writes after the leader was killed | 9 to 29 | 9 to 29 |
| Both disks from before an earlier loss | 8 to 15 | 8 to 15 |

An office went back to 0.5.0 before the version rose, and the voters' backup from 0.5.0 was restored after it, with no false loss and all four true ones.
