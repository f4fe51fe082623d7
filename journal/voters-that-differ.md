# Voters compare their states, and mend a difference through the log

## The problem

Raft makes the entries equal, not the states. In 0.4.0 a voter that had read a snapshot applied publications otherwise than the rest ([bug 1](bugs/1.md)), and nothing noticed.
Clusters of that release may be split already, and each side may hold verdicts that the other lacks.

## Noticing

| Option | Why not, or why |
|---|---|
| Compare in `status` | A voter that differs would answer until somebody looks |
| A running hash of the entries' outcomes | Bug 1 changed the state without changing any outcome at first |
| A check that the leader logs now and then | It leaves a window, and costs bytes in a cluster at rest |
| **The leader's digest in every barrier** | Chosen. Every read waits for a barrier already, so a follower knows before it answers |

The digest covers all that a snapshot holds, so a new field needs no thought. Parts that never change are hashed once.
A leader that differs from all others still answers until a follower has applied its barrier and asked for a reconciliation, which takes about a heartbeat.
Voters of different releases do not compare, as a later one may keep more.

## Mending

| Option | Why not, or why |
|---|---|
| The voter that differs sets its log aside | The leader may be the wrong one, and two voters would then give up their copies. A replay from the first entry can also give a third state, for ever |
| The leader sends its snapshot | It misses a voter that is away, and prefers a spoilt leader |
| **The state is frozen, and a donor logs its own** | Chosen. Every voter ends with the same bytes, also one that replays the log later |

The donor has most voters' members, credentials and settings, and among those the newest results.

## Verdicts

A voter keeps the events that it drops: at an adoption, when a snapshot replaces its state, and, until the cluster version has risen, at a flush, or at a refusal once a rerun has made way for another.
The last two matter because the upgrade itself replays entries under the mended code, which keeps other runs and so refuses verdicts that 0.4.0 acknowledged.
Each voter then adds those that the common history lacks, unless it has a newer word on the pair.
Refused events are added at once, and the others once the version has risen. Where a rerun has made way, a write that lost a race before that, more than a second after the winner began, cannot be told from one that was acknowledged, and is saved too.

## Runs

The tie of a checkpoint to its run is a value that the log keeps for the join, since voters of 0.4.0 store those alike. A new field in the publication would have been dropped by their snapshots.
A run that 0.4.0 published has no tie, so the next starts from nothing, and no wrong result is built on.
