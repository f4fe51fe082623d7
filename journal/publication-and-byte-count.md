# Files named by content, and a byte count that survives restarts

## Publishing

A leader may be deposed between syncing a result and logging it, and its successor may build a different file for the same run (blocks can fall
differently). With files named by run, a late message could overwrite the published one, and every voter would need fencing that outlasts its restart.
Named by digest, a stale leader can only add litter. One mechanism then serves results, the join's saved files and repair: make the shelf match what the
log names. Sweeping waits until no run is under way, since a run's files reach the shelf before the log names them.

Voters get the difference from the base and check the digest of what they build. Whole files travel only for repair.

## Counting

Each node counts by peer and phase. Two things make the plain sum of "sent" too low:

1. An office shakes hands with the leader before it knows of the run. At 1,000 offices that is megabytes.
2. A node that restarts or dies takes its counters with it, and a killed owner is one of the busiest.

| Option | Outcome |
|---|---|
| Sum of "sent" | Wrong on both counts. |
| The larger of the sums of "sent" and "received" | Still misses a part of a dead node's traffic. |
| Every node reports every peer | Exact, but the report grows with offices times owners in every run. |
| **One end reports each byte** | Chosen: the leader if it is an end, else the sender, else (in a second round, only after a fault) the receiver. |

Against the in-memory network's own total, with an empty join, the count was about 3 KB low at each of 10, 100 and 1,000 offices: the client's request
before the run began and the publication's framing, which go to the next run's `other_bytes`.

A first version missed a case, seen on real processes: a leader killed before its own cutoff was logged came back, was asked for it, and looked as if it had counted all along.
The plan now lists earlier leaders, and they are always treated as estimated.

## The format of control messages

They are deflated JSON, not hand-written codes: about 430 bytes an office for a whole run (cutoff 230, count 160, log 40), against a budget of 10 KB for a night
without changes. A binary form might save 300 of those, at the price of a codec for each of some thirty types.

## Commits

The count that missed an earlier leader is `ef1c033`, and `49e535c` mended it. Files named by run, the other three counts and binary control messages were never committed.
