# Checking the features under faults

**Problem.** The recorded history of real processes had no hubs by default, and no entities, links, feed, checks, search, webhook or `load`. Each had been tested alone, mostly in the simulation and so without its HTTP API.

**Decision.** `FeatureFaultsTest` runs all their users at once, on hubs, beside verdicts and erasures. Its comment lists the promises.
Turning hubs on in `ProcessFaultsTest` would have cost CI less, but it would have changed that test's workload, and left offices as owners and voters untried on processes. The new test took 108 s on two shared cores.

Entities are held between two bounds, since a link may race with a run and an erasure with a read: what is surely tied must be in one entity, and each entity must hang together by what may be tied.
Ids are judged only by what a client can see. The rule for the heir of a split is left to `EntityNightsTest`.

## Planted faults

Each was made in a copy of the program, which then ran as real processes.

| Fault | Caught as |
|---|---|
| No standby takes a lost hub's cell over | A run that fails with nothing in its way |
| The cell goes to a hub without a copy | 465 signatures resent |
| No link becomes active | `WRONG_ENTITIES` |
| A withdrawal is acknowledged, but not logged | `LOST_LINK` |
| The feed lacks `joined` | `WRONG_FEED` |
| A check gives three partners at most | A wrong answer |
| A search drops its last record | `WRONG_SEARCH` |
| A 503 counts as delivered | `LOST_MESSAGE` |
| A message counts one pair more | `WRONG_MESSAGE` |

`WRONG_COUNT` needed none: the first history found [bug 890](bugs/890.md).
No fault in the program has yet given `WRONG_ID`. The program's own invariant stopped one, and another showed no sign in a history of one night. `FeatureCheckersTest` plants that kind, and most others, in the record itself.

## Longer histories

Each had seven nights and four offices. None broke a promise.

| Seed | Also | Faults | Complete runs | Exports | Links | Checks | Searches | Messages | Lost answers |
|---|---|---|---|---|---|---|---|---|---|
| 8901 | Five hubs, and changing rules | 64 | 9 | 617 | 274 | 1,091 | 357 | 23 | 1,040 |
| 8902 | Five hubs, and `-Dslices=2` | 57 | 9 | 248 | 128 | 318 | 152 | 26 | 71 |
| 8903 | Four hubs, and three cells | 75 | 10 | 203 | 98 | 327 | 104 | 24 | 53 |

In the first, the relay lost every other answer for as long as a load lasted. That passed, but loads halved their batches down to single lines and took up to a minute, which at first looked like a stall in the pipeline.
The evening's faults were then over before the night's writes began, so the losses now end after a dozen answers for each file.
