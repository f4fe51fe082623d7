# Early elections

**Problem.** When the leader died, reads stopped for 13 to 21 s, which is Raft's timeout of 10 to 20 s. If the leader was silent, a read that had been sent to it also waited out its own patience of 20 s.

| Option | Outcome |
|---|---|
| A timeout of 1.5 s | Not built. With absent offices a run is always open, so there is no lull. By [the measured heartbeats](nights.md#idle-traffic), five voters would send 180 MB a day, a quarter of the registry's night |
| Reads from a follower's own state | A cut-off voter would serve old results |
| One voter stands as soon as its call fails | Ratis's pre-vote refuses that for 10 s. Without the pre-vote, one bad link would depose a good leader |
| The voters all call the leader, and the longest log stands if none reaches it | Chosen. It costs nothing until a request fails or takes a second |

A silent leader gets three more seconds. One would meet the goal of 3 s, but a large heap's full collection would then cost a leader its place in mid-run.

Five voters with round trips of 40 ms and the default timeouts, on a busy machine. The seconds run from the signal until a follower answers `GET /v1/runs/latest`.

| The leader is | 0.5.0 | Now |
|---|---|---|
| Killed | 13.9, 12.6, 17.5 | 0.7, 0.6, 0.6 |
| Paused | 20.8, 20.7, 21.1 | 5.1, 5.1, 5.1 |

A scheduled run that nobody watches makes no request of a follower, so it still waits for Raft's timeout.

## A failure that is not explained

Seed 10 of `OverlapSimulationTest` failed once, at ff773e36, on a machine with a load of 160 on 32 cores. One voter was down, and for a minute the other two kept losing their leader, whose timeout there is 300 ms.
No early election can have begun, since one of two is no majority. The JVM logged pauses of up to 300 ms, so starvation is the likely cause, but that was not shown.
Seed 1 of `SimulationTest` lost its leaders likewise in the same minutes. Its nodes had taken 27 s to start, and no voter had caught up, so none could stand early.
