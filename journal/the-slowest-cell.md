# The registry's slowest cell

## Problem

In [the registry's calm night](running-the-registry.md#rooflines-and-what-is-open), cell 1 took 2,900 CPU seconds and the others 1,100 to 1,450. It alone made the night miss its 300 s.

`RegistryCells` writes the same eight cells on one machine, with a whole night's new rows and a sample of the old. We looked at one block of about 49 million old rows, which were a 32nd of the cell taken five times, against its 3.76 million new ones.

**We had suspected a few hot keys, and were wrong.** Of this cell's rows, 98.8% have one local rank, and 0.39% have none. That is just too many to be set aside as odd rows, so every row is searched as if it might have none.
A row then has 25 keys, and the join prefers to hold the old rows: 1,897 million entries, and about 3,300 million fetches against cell 0's 1,400. Building that table is the 35 s in which progress rests.

## Options

These are CPU seconds for that block, with 8 threads and 22 GB. Each is one run, side by side on a busy machine. All found the same number of crowded rows.

| Option | Cell 1 | Cell 0 | Kept |
|---|---|---|---|
| As it was | 140 | 93 | |
| Only the pairs of far sizes are turned round, so that the smaller row probes (`2a95c469`) | 127 | 93 | Yes |
| That, with more rows set aside as odd | 119 | 82, where it took 71 without | No. It helps only near that share |

With the odd rows left out altogether, the block took 117 s one way, and 97 or 101 s with the pairs turned that share at most 6 or 8 symbols. Leaving out only the old odd rows gained nothing clear.

These were not built:

- One more rank in every signature. It would cost 6% more bytes, and those are the main figure.
- A planner that weighs a cell by its local ranks, and not only by its rows. Only a run at the full size could show its gain.
- A standby that joins half of its head's night.

## Benchmark: four cells of the registry

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

    RegistryCells cells national 2400000000 52770 8
    OwnerJoinBenchmark night cells/1 2

Four cells ran at once on an idle AMD EPYC, each on 8 cores with 22 GB. Each had 3.6 to 4.1 million new rows, and an eighth of its old ones. The builds took three turns, and counted the same crowded rows.

| Microseconds of CPU for each row held, in a JVM's second night | `6f889f86` | `2a95c469` |
|---|---|---|
| Cell 0 | 4.7, 5.0, 4.4 | 4.5, 4.6, 4.2 |
| Cell 1 | 6.2, 6.0, 5.4 | 5.6, 5.8, 5.4 |
| Cell 3 | 5.0, 5.7, 5.0 | 4.5, 4.4, 4.0 |
| Cell 5 | 5.5, 5.7, 5.0 | 5.1, 4.9, 4.7 |
| CPU seconds for both nights of all four | 2,116, 2,082, 1,926 | 1,906, 1,939, 1,781 |

**Turning the far pairs saves 8% of the CPU, but little in the cell that it was built for.** At an eighth of its size, cell 1 costs only a quarter more than cell 0 for each row, where the real one cost twice as much. So this does not explain the whole gap.
The registry has not run again, and its night would very likely still miss the 300 s.

## A cold join's first seconds

A first join of 5 million `tabular` rows took 22 to 32 µs of CPU a row on 32 threads, but 6 on four, and about 3 once warm. Until a method is optimised, all threads write the counters of its profile, and fight over their cache lines.

| Share of the usual profile, for the join's classes (`6af10645`) | µs a row |
|---|---|
| All | 22 to 32, in 9 s |
| 0.3 | 9.5 to 15 |
| **0.1** | 7 to 10, in 3 to 5 s |
| 0.03 | 6 to 8 |

The machine was busy. A tenth has most of the gain, and leaves the compiler more to go by. A large night cost the same with it: 2.93 and 2.59 µs, against 2.96 and 2.72.
