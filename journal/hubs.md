# Hubs and sites

## The problem

Every owner and voter was an office. A run needs every office's cutoff, so the loss of an owner's machine stopped all runs, whether or not another node could take its cell. Slices and second copies need machines that a run can do without.

## What a hub is

`Member` has `hub` and `site`. Both are left out of the JSON while unset, so a cluster without them stores and hashes what 0.5.0 does. `PutMember.sinceVersion` is 3 for a member that has either, so no voter of 0.5.0, which would drop the field and see an office, is ever sent one. `RunTraffic.withinSitesBytes` is left out while 0 for the same reason; storing the bytes *between* sites would have put a new field into every report.

The kind is stated twice, in the roster and in `node.json`, because a node must choose whether to open a store before it has heard from anybody. Each way of disagreeing is refused:

| Case | What it would do | Guard |
|---|---|---|
| An office is made a hub | Its records leave the runs unseen | `LogState.put` refuses, also for a retired office's name; so does a restore |
| The roster says hub, the process is an office | It acknowledges writes that no run reads | The write gate stays closed |
| The roster says office, the process is a hub | Nothing | It gives no cutoff, so the run waits, and `status` says why |
| A hub starts on an office's folders | The records lie unused | `HubFolders` refuses |

A hub with an empty store would have been less code. But every call for records would then have had a plausible answer, where it now has a refusal.

## What an office gets with its cutoff, a hub gets otherwise

| An office | A hub |
|---|---|
| Starts its byte count | `BEGIN_COUNT`, before the first cutoff is asked for. The leader waits up to 3 s, or the hub could fetch batches before it counts. A hub that misses it is in `estimated_nodes`, and is not asked at the end |
| Is sent a newer roster | Every change of the roster puts the hubs into `notTold`, which the leader keeps delivering. An owner must have a new office's address |
| Learns from `PrepareRequest` which cells and rules to keep | `Holdings`, sent by `HubNotices` once a session and after each move. Nothing waits for it. A late one can drop a cell that has just arrived, which looks like a lost work folder and costs a resend |

## Who owns, and when a cell moves

`OpenRuns.Pool` has the *candidates* (the fit hubs, or without any the fit offices) and the *keepers* (who may keep a cell).

- Moving cells as soon as a hub joins was rejected: a resend costs tens of nights' bytes, and the first of five hubs would get every cell. The operator marks the office unfit instead.
- With all hubs down, cells do not fall back to offices. A cell that was planned for a hub may not fit an office, and the run would move it twice.
- A lost hub is waited for as long as the resend is estimated to take, from 30 to 300 ticks (seconds, as deployed). That is the rent-or-buy rule, cut off at about a reboot. The wait starts when a call fails, so a silent hub costs the patience (30 s) first. With copies the move is cheap, and `Cells.waitFor` should then return the grace alone.

## One cap for a site

Bytes to a neighbour skip the shaper. For the link itself:

| Option | Why not |
|---|---|
| A cap for each node | Four hubs would use four times the link |
| A fixed share for each | One cell has one head, which would get a quarter of the link |
| One node hands out the link's time | Its loss would stop the site |

So each node tells its neighbours of every 100 ms of link time that it has used, and they book it too (`SiteLink`). Reports are in time, not bytes, so that a neighbour with a lower cap builds up no backlog. They count as `upkeep`. A neighbour's small frames can wait behind such a report for a few hundred milliseconds while the link is full.

The planner learnt of sites with [slices](slices.md), in `Sites`.

## Witnesses

Voting hubs come first in every panel. Naming all hubs first was rejected: with two hubs beside three voting offices, the loss of the hubs' site would stop every write. So a hub that does not vote gets one seat, only while no hub votes, and only in a panel that needs two of three. The price: if that hub is lost, and an office and one of its other witnesses then restart, that office's cutoff waits until the hub is back or retired.

## From three voters to five

`voter add A B` makes the first half of a replacement twice. Both must answer before either is added, and each catches up before the next counts.

## Measured

Real processes on one busy machine, once each: four offices, 40,000 `regional` records, and a local cluster's timeouts, under which a tick is about 0.15 s. Results were compared with the oracle after the first run, the move from an office and the wiped hub.

| Case | Run | Bytes |
|---|---|---|
| First run without hubs | 5 s | 181,683 |
| First run on four hubs, with shaped links | 8 s | 466,240, of which 429,414 between sites |
| A night on a hub | 2 s | 17,498 |
| The night on which the cell moves from an office | 3 s | 381,016 |
| The night on which its hub is killed and wiped | 7 s | 395,406 |
| Its hub is paused | 38 s | 405,610 |

The largest office has 69% of the records, and as an owner it sends none of its signatures. That is why hubs move more here.

On 8,000 records, where a night takes about 2 s, a paused hub that owned nothing made it 4 to 5 s, and 13 to 14 s if it voted. The likely cause, by reading, is the grace in `Replication.spread`, which keeps the last voter's copy inside the byte count. It did not matter while every voter was an office that the run needed anyway. It should be skipped for a voter that has been silent since the run began.

## For slices and copies

`Roster.neighboursOf` and `Peers.isNeighbour` say who shares a site. Routes 80 to 84 are taken. `Holdings` is the place to tell a hub which slices and copies to keep. `MemberErasure.forget` reaches every member, and one that is absent owes it. In the simulation, `Hubs` adds, promotes and destroys hubs under the usual faults.
