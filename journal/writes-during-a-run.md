# Single writes during a run

With twelve offices of 4 million records on one machine, the slowest 1% of single writes took 213 ms during a first run, against a target of 20.

## The cause

A trial build stamped each write at the client, the handler, the commit and each sync. We laid those over the JVMs' safepoint logs and the disk's counters,
and gave each write of over 20 ms to the part that took most of it. Of 528 such writes in 8,815:

| Part | Writes |
|---|---|
| The store's sync | 482 |
| The node's collector | 34 |
| On the way to the handler or back, or the rest of the commit | 12 |
| The client's collector | 0 |

Nearly all slow syncs fell in the ten-second spans in which the kernel wrote working files: 18 GB, in bursts, whenever dirty pages passed its threshold.
One sync took 678 ms. The file system had no journal, so commits of one were not the cause, and 5.7 GB of discards cost 6 slow writes at most.
The store and its mirror were already synced side by side. Preallocating the log would not shorten the disk's queue, so we did not try it.

## The changes

- **Rows never reach a file while they fit.** They used to be written out and then mapped privately. That spared their changes the disk, but not their first copy.
  `scratch.Pages` maps one hole privately, again and again. Allocating would zero 40 MB for the smallest shard.
- **`scratch.WriteBehind` syncs the other files a megabyte at a time,** and rests four times as long as each took. Had the writers synced, the join would wait for the disk.
  It is the one piece of static state: watching the folder would have a thousand nodes polling, and nothing depends on it for an answer.
- **Nodes of real size aim at pauses of 10 ms** by default.

## Measured

One quiet machine of 32 cores, 48 million `regional` records, seed 5107, with the stamps in. One run a row, on three such machines, so differences of a fifth mean little.
The trials stopped before the oracle's check. Those marked * restarted the nodes on loaded stores. Times are slower here than the 87 s measured earlier, for the old code too.

| Code | Collector | Cores a node | Slowest 1%, ms | Slow writes owed to syncs | Run, s |
|---|---|---|---|---|---|
| Old | G1, 10 ms | 3 | 804 | 482 | 181 |
| Old, the join at nice 19 | G1, 10 ms | 8 | 629 | 339 | 152 |
| New | G1, 10 ms | 3 | 19.1 | 1 | 176 |
| New * | G1, 10 ms | 3 | 21.6 | 21 | 196 |
| **New, the defaults** | G1, 10 ms | 8 | 41 | 33 | 157 |
| New, resting nine times as long * | G1, 96 MB young, 3 threads | 8 | 46 | 46 | 150 |
| New, pieces of 256 KB, resting twice as long * | Serial | 8 | 81 | 53 | 148 |
| New, pieces of 512 KB * | ZGC | 8 | 25 | 44 | 163 |
| New, the join at nice 10 * | G1, 10 ms | 8 | 37 | 15 | 151 |
| New, the join at nice 10 * | ZGC | 8 | 24 | 1 | 169 |

What remains is the processor. With eight cores a node, 96 threads compute on 32 cores, and syncs are slow even while the disk is idle.
With three, no node takes much more than its share, as on a machine of its own, and the figure is at the target, with no margin.

On `3f863ef`, without the stamps and with the oracle's check, another machine gave 62 ms with the defaults and 33 with three cores. So the target is still missed, by less than the 213 ms before.

## Rejected

- **A lower priority for the join's threads.** A pause cannot begin until they have been scheduled: the slowest tenth of pauses waited 22 ms for that, against 9.
- **ZGC.** It missed too, for the same wait, and took about a tenth longer. The heap limits were not measured with it.
- **A share of the cores for each local node by default.** The run took 12% to 25% longer with equal offices, and a large office or a lone owner would lose more.

## Commits

Rows that are written out and then mapped last stand in `aca4407`. The three changes are `b08590b`, `9322134` and `8a8eb51`.
The stamps, the lower priorities, ZGC and the other sizes of piece and rest were never committed.

## Benchmark: an ordinary office

These figures are of release 0.4.0. [The method](outside-count.md#benchmark-method) gives the machine and the terms.

Two offices of 4 million `national` records (seed 9150) each ran on one core, started by `taskset -c CORE nearjoin node`, in a cluster of four. One had a heap of 1 GB, the must, and the other 512 MB, the goal.
Both loaded their records in 145 s and made a first run's signatures in 86 s. A night of 133,000 changes took the smaller 7 CPU seconds. Their resident memory peaked at 1.1 GB and 700 MB, and the result was exact.

During the first run on [separate machines](a-fifth-of-the-registry.md#benchmark-separate-machines), small offices with a machine of their own took 20 single writes a second. On one core the median was 3.2 ms and the slowest 1% 12.0 ms;
on two, 5.0 and 11.5 ms. At 480 million records the slowest 1% took 11.2 and 8.1 ms. All are within the must of 20 ms and **miss the goal of 5**. These offices were mostly idle.
A write now also waits for a second sync and for its witnesses, so it **misses the must wherever those are more than a few milliseconds away**; see [a working day](working-day.md#benchmark-a-working-day).
