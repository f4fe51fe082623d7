# Slices

**Problem.** A single table is one cell, so one machine's cores and disk bounded the registry. Cuts cannot be added without a resend. And all bytes, within a site too, must stay under a tenth of the data, so a first run can pass a signature on only about twice.

## Segments that never change

The [layout that was planned](segments.md#slices) gave each slice a table with flags and a checkpoint, to be rolled back under a new head. That is a local copy which something must reconcile, on every hub. We moved all that changes to the head instead.

- A segment is one batch of one office, decoded by each hub that gets it. Its number is random, and its checkpoint, with a digest of every row, is in the head's manifest. A slice has that very segment or lacks it, so none can be stale.
- Where segments lie is not stored. The head asks in each run, and every 15 minutes between runs. "Going back to the manifest" is deleting what the manifest does not name.
- A slice knows neither deaths nor crowds. It returns ids, and the head fetches the signatures of those that it has neither as crowded nor as a tombstone. A segment is written again once a ninth of it is dead.
- With one office to a segment, erasure deletes a folder, and needs no head. Hubs are asked twice, since a head may pass rows to a hub that has already answered.
- Epochs guard only against deletion by a former head, which would cost a resend. No answer rests on them.
- A standby copies the head's folder as it does any cell's. That is about 7% of the whole cell's. Replaced segments stay for one more run, for a standby that is behind.

The price is a pair of files for each office and night, until merges take them, and an old cluster's ids coming back whenever it gains a member. If both copies of one segment are lost, its office resends everything.

**The proof.** An answer has the pairs of rows that the search's views held, and a sum of products of the segments' hashes. A count alone would pass a dropped task beside a doubled one of the same size. Each answer is checked against its task, and their sum against the catalog, which knows nothing of how the work was dealt.

## Who meets whom

In a first run, rows go to groups of which any two share a hub. On four hubs, the groups {0,1}, {0,2}, {0,3} and, twice as large, {1,2,3} give each hub three fifths of the rows, for 1.8 forwards. The planned groups of three would have given each three quarters, for 2.25.

**Wrong guess: that each pair should meet exactly once** (`f86cbdd1`). That gives each hub a quarter of the pairs, but in two searches, which together read 0.87 to 1.0 of all rows. A search costs much for each row before any pair.
Now each hub joins all that it holds in one search, with 36% of the pairs, and the proof subtracts the repeats. So the roofline on four hubs is between 1.67 times, if only rows cost, and 2.8, if only pairs do. The goal of 3 is out of reach this way.

| First join of redrawn `tabular` rows, one run each | 1 hub | The busiest of 4 | Ratio |
|---|---|---|---|
| Each pair once; 100 million; 6 idle cores a hub; wall time | Cut off after about 10 minutes | 44 s to store, 348 s to join | Unknown |
| Each pair once; 6 million; a busy machine; the process's CPU | 92 s | 64 s | 1.4 |
| One search a hub; likewise | 73 s | 44 s | 1.7 |

The search itself was replaced between the last two rows, so the gain is not this change's alone. The CPU includes each JVM's start and compilation.

At night new rows go to every hub, and each old segment is read on one of its two.

| A night's join | 1 hub | 4 hubs | Ratio |
|---|---|---|---|
| 100 million; the earlier search; 6 idle cores a hub; wall time | 79, 78 and 76 s in new JVMs; 59 s on a second night | 24 s, once, after the first join | 2.5 to 3.3 |
| 40 million; a busy machine; CPU of the busiest hub, three nights in a row | 136, 107, 121 s | 41, 35, 36 s | 3.3, 3.1, 3.3 |

With [the later search](folds-and-anchors.md), 100 million rows and four idle cores a hub, the wall times gave 2.3 and 2.9 in new JVMs, and 2.6 and 2.8 on a second night.
The one serial part that a profile shows is the first touch of two arrays of gigabytes, which took up to 9 s on one thread, and which each of four hubs pays as one does. The four also used 1.2 to 1.3 times the CPU in all, with their start and their second copies. They share one machine's caches, and each compiles the search for itself.
Those arrays are now made side by side, which was not timed alone. A first join of 100 million took 569 s on one hub and 282 on four, once, beside other work.

**Wrong guess: that placement evens out.** Six offices, each twice the size of the last and each in one batch, all went to the double group. Evening out the hubs afterwards took that run to 11.1% of its data.
Now a group without the head never gets much more than its share, and segments are moved only in a run that has passed on fewer rows than the cell has.

## On whole clusters

One run each, on a busy machine, with deployed timeouts: 400,000 `tabular` records in six offices, with slices forced, at `f86cbdd1`. The last result was the oracle's.

| Run | The command's time | Bytes between sites |
|---|---|---|
| First, on 1 hub; on 4 | 18 s; 20 s | 5,490,505; 5,360,812. With one hub, offices vote |
| A calm night, on 1; on 4 | 3.4 s; 3.9 s | 90,825; 80,083 |
| A fifth hub has been added | 2.9 s | 83,435 |
| It is killed and wiped as a run starts | 2.6 s | 83,149 |
| The head has been killed | 9.4 s | 88,359 |
| A voting slice is paused | 31.7 s, of which the head waited 7.5. The leader's wait for a voter has been shortened since | 79,715 |

With seven hubs and 1.2 million records, the planner chose slices itself. A first run then moved 8.9% of `tabular` and 8.1% of `zipf`, counted at the interface.

## Open

- The planner's limit on bytes is a model of the signatures. Crowded rows go to the head uncoded, at about 25 bytes, which it does not foresee. `clusters` was not measured.
- It takes a site's hubs to be as large as the head. Nights are dealt by cores, but nothing is dealt by free disk.
- A hub reports no progress within a task, and a slow one's task is not taken from it.

## For single look-ups

A segment's number is never used again and its rows never change, so an index can be a third file beside it, which `SealedSegments.delete` must take too. The office's folder takes it at an erasure.
The head would send the row to each hub with the names of the segments that it is to search, and drop the hits that have a tombstone. `HubPool` belongs to the cell's thread, which a join blocks, and a greeting ends the work under way. So a look-up needs a copy of the catalog and the tickets, and must not greet.

## Benchmark: one cell on several hubs

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

    scripts/bench-hubs 4 4 16000 --records 5000000 --times 20 --offices 100 --profile tabular --days 2 --nights-only

This starts four hubs of four cores and 16,000 MB, and has them join redrawn signatures as [slices](../docs/deploy.md#slices). It fails unless they find every planted pair. `nearjoin bench-hubs` does the same with hubs on any machines.
The figures are the join's wall time, with all hubs on one idle AMD EPYC machine without AVX-512.

| `tabular`, 100 million | 1 hub | 4 hubs | Gain | Must; goal |
|---|---|---|---|---|
| A night in new JVMs, two runs in turn | 74, 66 s | 32, 23 s | 2.3, 2.9 | **3 and 3.7, missed** |
| A second night | 57, 56 s | 22, 20 s | 2.6, 2.8 | Likewise |
| The first join, without `--nights-only`. One run each, side by side on a full machine | 569 s | 282 s | 2.0 | 2, met with nothing to spare; **3, missed** |

With the storing of the rows, which took 84 and 59 s, that gain is 1.9. A first join gains less because each of four hubs must hold three fifths of the rows. On seven hubs, a whole first run of 1.2 million records moved 8.9% of the data, two thirds of it between the hubs.

On separate machines, each hub had 8 shared cores without AVX-512, and a heap of 14 GB. The options were `--times 100 --offices 600 --seed 77032`, and every planted pair was found.

| `tabular` rows; new in a night | Hubs | Each night's join | Between the head and the hubs |
|---|---|---|---|
| 510 million; 6 million | 2 | 227, 206, 219 s | 0.19 GB |
| | 4 | 116, 99, 118 s | 0.38 GB |
| | 8 | 71, 66, 59 s | 0.75 GB |
| 2.44 billion; 29 million | 8 | 878, 894 s | 3.7 GB |

**By projection,** 13 billion rows and 30 million new ones need 22 such hubs for a night of 30 minutes.
