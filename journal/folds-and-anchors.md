# Folded lanes, anchors, and local ranks that are not local

Times are CPU time on virtual AMD EPYC cores of a machine whose load was between 50 and 200, with a node's JVM options. Each is one run unless said otherwise, and a run varied by up to a fifth.
*Before* is the search of [packed rows](packed-rows.md). Every run crowded as many rows as it did on the same files. The figures are in [the benchmarks](folds-and-anchors.md#benchmark-one-large-cell).

A *registry cell* is redrawn from the rows that the plan for 2.4 billion `national` records gives one of eight hubs. It ran with `-XX:UseAVX=2` and `-Xmx22g`, as those hubs do.

## The problem

One reading had a first join of 134 million rows at 20% when 0.5.0 was at 61%. That was a false alarm, since their progress means different things: 120 million `national` rows took 18.3 µs each, against 0.5.0's 21.1.

The truth was worse, and the benchmark had hidden it in three ways. A first run joins in waves, of new rows against as many old ones. A matrix has half the rows without AVX-512. And a sample of 62,000 rows lacks the one row in 3,000 that has no local rank,
which set the keys and the filter for all. On a registry cell, 25 million new rows against 25 million old took 21 µs a row, which comes to over two hours for 345 million. A night took 7.4 µs a row, or five minutes.

## What each change gained

| Change | Data | Before | After |
|---|---|---|---|
| Huge pages | A scattered line of 2 GB in C, eight threads | 24 ns | 14 |
| | `tabular`, 50 million: a second night, with the search as it is now | 1.85 µs | 1.62 |
| Touching a few hundred rows before copying them | The fetches of a wave, each way chosen at random in one process | 16.3 s | 10.3 |
| Folding | A registry cell's night, for each key; chosen by symbol in one process | 98 ns | 95 |
| That, with lanes dropped that have skipped too much, and steps of four columns | A registry cell's night, cold. After, in a heap of 12 GB | 7.35 µs | 5.83 |
| Then `SymbolMarks`, touching, and odd rows left to a `KeylessScheme` | The same, in 22 GB again | 5.83 | 4.7; later 4.3, and 3.3 warm |
| Folding, marks, touching, and the smaller row probing | A registry cell's wave | 21.4 | 8.7 |
| Odd rows left out too | The same | 8.7 | 8.6 |
| Anchors | `tabular`, 80 million in 10 GB: a first join of nine blocks | 18.7 | 13.4 |
| `LocalOrder` | The night of a registry cell with 29 shared local ranks, cold | 9.4 | 5.6 |

Dealing old blocks by size, and decoding gaps without branches, were not timed alone.

**Folding.** A pair of like sizes shares twelve symbols, where five beyond the key would stop nearly every stranger. That spare sharpness buys room: several rows are laid over each other in one lane.
A wave settles at three or four rows a lane, once the smaller row of each pair probes. A night gains almost nothing, because its old rows must probe for much smaller partners too.

**Anchors.** Pairs of blocks sort each row again for every other block. From one pair of 25 million, 400 million `tabular` rows in 22 GB would have cost about 60 µs each, no less than in 0.5.0.
Keys of three ranks were no cure, since they cost more for each row, in each pair of blocks. `AnchorJoin` deals the keys to rounds instead of the rows to blocks. A round reads every row, at about 0.1 µs, and keeps those under some first symbols.
It loses on few blocks, above all with two sides: 17.2 against 10.4 µs for three blocks against three of a registry cell. So it begins at five blocks. That was before it merged the sides.

**Shared local ranks.** The registry's plan took words for local that 3% to 12% of one cell's rows have, in many offices. Each such rank got a large join of its own, and those were three fifths of the night.
The owner now renumbers the local area as it reads. That cell's night still costs a third more than another's, since common symbols blunt the filter. The cure is in the plan.

**On the registry itself,** an ordinary cell's last wave took 31 minutes, and three cells did not finish.
Rare clauses were the suspect, since their ranks go together in a million rows or more. But they end a signature, where few probes have keys: three such piles, at full size, cost less than an ordinary one.
The hot keys that we could find are pairs of shared local ranks, which begin a signature. One has 1.3 million rows a side, and one thread scanned it. The plan no longer makes them.

| That pile at full size, on four threads | Wall time, s | CPU, µs a row |
|---|---|---|
| Before | 30, 26, 29 | 14.4, 12.9, 13.5 |
| Its rows searched as a group of their own (commit 815010000) | 19 | 16.6 |
| Threads share the held rows of a symbol that has most of the pairs. Kept | 15, 16, 16 | 14.6, 15.3, 14.6 |

Anchors now take a wave's two sides as one, and drop the pairs of two old rows. An ordinary pile of 7 million rows went from 2.1 to 2.4 µs a row to 1.6 to 2.0, warm. So the earlier waves save such a join nothing.

## What it costs

A warm first join of a million rows, before and after, in µs a row: `tabular` 4.2 and 3.9, `clusters` 16.4 and 13.9, `mixed` 20.7 and 20.8, and `zipf` 5.7 and **7.3**.
Records of many sizes have many runs in a matrix, and each size of probe now looks at every run. Nights of that size differ by under a tenth.

## The roofline

A registry cell's old row has 20 keys and 45 probes in a night. At the C loops' 14 ns for a fetch and 10 for a probe, with 10 to list a key, 0.3 µs for the new rows' keys and 0.15 to read, that is 1.4 µs. The join takes 3.3:
0.7 to probe, 0.5 to fetch, 0.6 for local ranks, 0.3 to list, 0.2 for hits, and the rest in pieces of under 0.15. So 345 million rows need a minute on eight cores at the roofline, and no tuning brings a whole night to 90 s.
The keys are that many because a partner may be a fifth smaller and then shares only six symbols. More margin or more resolution would help, and both cost bytes.

## Wrong guesses and failures

- **Touching rows and huge pages had each been tried, and had gained nothing.** Without huge pages a fetch probably waits for its page table, however many are under way.
- **The first model of folding believed in five rows a lane everywhere.** Small cells fold one or two, so it chose keys of one rank, and `national` at 0.7 went from 11 to 22 µs. It now scales with the chance of a symbol.
- **Offering keys to every group dearer than 300 ns a row** took `clusters` from 18 to 35. Only groups of two million rows have that limit now.
- **Testing a hit by 24 broadcasts and minimums** took 45 ns a row, and was replaced by the table of marks before it was committed.
- **Smaller tiles of probes,** to fit a core's cache, lost what they gained to filling matrices again: 103 against 95 ns a key.
- **A pile too large for a round was first joined whole, as pairs of blocks.** That searches all its pairs, and not only its anchor's keys. On the registry it kept two cells at "100%" for over ten minutes. Such a pile is now searched alone by its keys. The gain was not timed.
- **Blocks read in file order,** without sorting neighbours by size, made small nights a sixth slower.
- **Profiles of vector code mislead.** Time lands on the nearest vector call of the compiled method. `ProbeFilter.start` was rewritten twice for boxing that was probably the test of hits.

## Considered, and not built

- **Rounds by first common rank,** each an ordinary group. That needs no new scheme, but has twice the keys.
- **Sharing a first join among hubs by anchors.** Three hubs with all rows would each do a third, where each of four now has three fifths. But each would need the whole cell on its disk, and all must agree on a pair's anchor although their heaps cut the rows differently.
- **A bound on a probe's skips from its partners' density,** and tries for partners that may skip nothing. By counting, the rare partners cost as many look-ups as the keys that they save.

## Benchmark: one large cell

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

`OwnerJoinBenchmark`, in the test classes, joins one cell with no network. Each release has its own nodes' JVM options.
It redraws real signatures, so it has no duplicates, and flatters the join by an amount that was not measured. [The journal](folds-and-anchors.md) has the roofline and other profiles.

    OwnerJoinBenchmark build sample tabular 1000000      # with -DplanRecords=50000000
    OwnerJoinBenchmark grow cell sample 50000000
    OwnerJoinBenchmark night cell 2                      # or first

| Microseconds of CPU for each signature held | Before | Now | Must; goal |
|---|---|---|---|
| `tabular`, 50 million: a night in a new JVM. Three runs in turn, 4 cores *(busy)*, 12 GB | 3.3, 3.0, 3.0 | 1.9, 2.0, 1.9 | 1/1.5, met; **1/3, missed** |
| A second night in that JVM | 3.0, 2.7, 2.7 | 1.6, 1.7, 1.6 | Likewise |

A first join of 400 million `tabular` signatures in 22 GB was stopped at 93% after 610 s, on 12 and later 24 threads of a full machine without AVX-512. That is under 29 microseconds each, **by projection.**
The release before took 55 on another machine. So the must of 1/1.5 is likely met, but was not shown in turn, and **the goal of 1/4 is missed.**

An eighth of the registry has 3.75 million new signatures a night. Against 50 million old ones, without AVX-512, one run took 4.3 microseconds in a new JVM and 3.3 on a second night *(busy)*.

`CrowdsBenchmark cell tabular RECORDS PERCENT CLAUSES 20 2` gives some records a clause of 20 words that the plan has never seen, and times all steps of a night.

| CPU seconds of a second night, one run | The earlier search | Now |
|---|---|---|
| 10% of 3 million, one clause | 41 | 8.8 |
| 50% of 1 million, one clause | 124 | 4.9 |
| 50% of 1 million, eight clauses | 11 | 6.2 |
| 50% of 4 million, one clause | Not run | 39 |

So such a crowd's cost still grows faster than its size. `scripts/bench-crowds 1000000 PERCENT CLAUSES` times such nights on eight offices and a hub, as processes with four cores each *(busy)*.
A thousand clauses are each too rare for an amendment. The rows with one clause are from a build that makes no amendment.

| Three nights | Newly crowded | The hub's CPU seconds | Seconds | KB |
|---|---|---|---|---|
| No clause | 230 to 270 | 1.0 to 1.4 | 1.5 to 2.5 | 253 to 258 |
| 10%, one clause | 2,200 to 2,300 | 2.3 to 2.8 | 2.9 to 3.5 | 257 to 267 |
| 10%, 1,000 clauses | 2,900 to 3,400 | 2.9 to 3.4 | 6.6 to 7.7 | 291 to 296 |
| 50%, one clause | 7,000 to 7,500 | 4.0 to 5.5 | 3.7 to 6.1 | 271 to 291 |
| 50%, 1,000 clauses | 8,200 to 9,000 | 8.4 to 11.1 | 7.0 to 9.4 | 312 to 329 |

## Look-alikes under merged sides

Merging a wave's two sides relied on labels to keep old rows from meeting. But if new rows crowd only part of an old cluster, its two parts have different labels, and every pair between them got the exact test.
So large groups of look-alikes, and the odd rows, are parted by side again. Strangers are still sorted as one side.

The trial had 900,000 random rows on each side and an old cluster of two texts, of which one new row matched one. It forced anchors, with 64 MB and four threads. One run each *(busy)*; those that ended crowded equal counts.

| Seconds, by the cluster's rows | 0 | 10,000 | 30,000 | 90,000 |
|---|---|---|---|---|
| Blocks | 4.9 | 4.9 | 4.9 | 4.8 |
| Anchors, labels alone | 4.0 | 8.0 | 12.4 | Stopped after over a minute |
| Anchors, sides parted | 3.6 | 3.2 | 3.2 | 4.1 |

### A whole first join of 400 million

One run of `85a992516`, with `-DplanRecords=400000000`, `tabular` and a heap of 22 GB, took 366 s on 32 idle cores without AVX-512. That is 25.3 µs of CPU a signature, and 708 were crowded. Redrawn rows have no oracle.
0.5.0 was not run beside it. Against the earlier 55 µs, from another machine, it is 1/2.2: within the must of 1/1.5, and short of the goal of 1/4.
