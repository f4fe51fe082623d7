# Keys for the probe alone

## The problem

In [the first join](owner-join.md), both rows of a pair entered about twenty groups, and each entry copied its row. A night cost 8 to 14 microseconds of CPU
for each signature held. A first join repeated the grouping for every pair of blocks: 62 microseconds at 50 million, and 400 million had never been run.

Unless said otherwise, times are CPU time for each signature held, from `OwnerJoinBenchmark` on a separate machine of 8 virtual AMD EPYC cores and 32 GB, with a
node's JVM options. Each is one run in a new JVM, and repeats differed by up to a fifth. *Busy* marks a shared machine with a load of 25 to 90.
The figures are in [the benchmarks](folds-and-anchors.md#benchmark-one-large-cell).

    OwnerJoinBenchmark build q48 tabular 1000000      # with -DplanRecords=400000000
    OwnerJoinBenchmark grow t400 q48 400000000
    OwnerJoinBenchmark first t400                     # or night

## The design

A row that may skip 8 ranks cuts its first 18 into 9 pairs, and a partner has one pair whole. So this row, the probe, needs only 9 keys. The partner cannot know which,
and is held under every two of its ranks that some probe has chosen: 80 to 130 groups. In a night the old rows probe, so only one row in 81 is held.
An old row that is larger than its partner may skip more, and needs 13 to 16 keys.

| Cell of 10 million, resolution 24, margin 3 | A night: before; after | A first join: before; after |
|---|---|---|
| `tabular` | 8.1; 4.0 | 26.7; 14.0 |
| `national` | 10.6; 5.0 | 23.2; 13.5 |
| `zipf`, with many sizes and few local ranks | 14.5; 7.2 | 51.3; 15.2 |
| `national`, but 50 million | 9.3; 4.8 | 58.4; 22.3 |

A second night in the same JVM took 2.4, 3.3 and 6.5. Real signatures of 1 to 4 million, whose time is mostly the compiler's, gained nothing in a first join (busy).
Look-alikes, pairs that share a local rank, and signatures of over 64 ranks keep the earlier steps.

So does a small join, since vectors cost about 17 CPU seconds until they are compiled. At first the limit was 2e11 pairs for each join, which left out every night of a cell under 4 million,
although its first run had paid that price. The limit now counts all of a process's joins, and from then on any join of 1e9 pairs uses keys. These are a real owner's CPU seconds, two nights each (busy):

| Cell | Before | After |
|---|---|---|
| `tabular`, 1 million | 7.8, 8.3 | 1.6, 1.5 |
| `national`, 2 million | 13.8, 13.0, under the profiler | 4.9, 5.2 |
| `mixed`, 1 million | 4.1, 4.1 | 4.0, 3.7 |

Using vectors from the start took a first run of 500,000 from 29 to 49.

A first join of a million rows takes 4.8 to 5.5 s on 10 cores in a new JVM, and 1.1 s the second time (busy). More compiler threads changed nothing. Without tiered compilation it takes 2.9 to 3.2 s,
probably because the threads no longer share profiling counters. That option would also leave all of a node's other code interpreted for longer, to save two seconds once, so it was not taken.

## What each change gained

A *probe* here is one signature against one matrix of 512 rows.

| Change | Data | Before | After |
|---|---|---|---|
| The design alone, in scalar loops | `tabular`, 10 million: a night (busy) | 10.2 | 10.9 |
| Vectors, for the probe and for translating a row to columns | The same | 10.9 | 4.8 |
| One constant array with masked indexes, four columns to a step, and larger old blocks | A probe in that night (busy) | 91 ns | 28 ns |
| Neighbouring rows in different words of that array | Putting a row in a matrix, in a microbenchmark (busy) | 13 to 20 ns | 12 ns |
| Those two, with hits followed up in batches | `tabular`, 30 million: a first join | 48 | 24 |
| Far partners filtered by their own sizes, without fetching the probe | `national`, 50 million, resolution 24: a first join | 30.8, under the profiler | 22.3 |
| Blocks dealt by size, so that only one of two probes | 400 million, six blocks: passes over a held block | 36 | 21, counted |
| Counting a hit's other columns before fetching its rows | Not measured alone | | |

## The roofline, and what is left

The first roofline assumed 11 ns for a scattered cache line. On these machines a Java loop that fetches 64 scattered rows at once takes 15 to 20 ns a row on one core, and the profile
of a night gives 65 ns when all cores do it. A probe of 16 columns takes 6 to 7 ns in the best microbenchmark, 10 to 14 in the loop that we kept, and 10 to 24 in a join, with its hits.

| One `tabular` cell of 400 million, resolution 48, margin 3 | Counted for each signature | Microseconds at the best microbenchmark's rate | In the join |
|---|---|---|---|
| A night: probes | 84 | 0.6 | 1.8 |
| A night: rows fetched and listed for their keys | 15.5 | 0.3 | 1.7 |
| A first join: probes | 1,953 | 13 | 26.9 |
| A first join: rows put in matrices, over 3.5 passes | 360 | 4.3 | 7.7 |

That first join took 2,834 s, or 54.8 microseconds, so over a third of it was other work: fetching and listing rows, reading blocks, and local ranks. The goal of 20 minutes allows 24 microseconds, and that of 2 minutes a night 2.4. So both are above this design's
roofline, but need loops at nearly the microbenchmarks' speed. Keys of three ranks would cut the probes by a factor of about 25, for five times the held rows. That pays only
if a first join holds each row once, which needs passes by first rank from disk.

For `national` records, pairs that share a local rank take a quarter to a third of a first join, and new rows much smaller than their old partners a quarter of a night.

## Precision

The plan took resolution 32 from 20 million records and 48 from 150 million, with one more token of margin at each step. The new join gains little from margin, so it stays at 3.
Resolution stays at 24 up to 60 million, which keeps a signature the same from 100,000 records to there. It is 32 up to 200 million, and then 48. Probes fall with the square of the resolution.

## Wrong guesses and failures

- **The estimates were three to five times too low.** They assumed loops at the speed of C, and a last-level cache that these virtual machines share with others. The first version was no faster than the old one.
- **A loop that carries vectors can be a hundred times slower.** If it is compiled without a profile, a carried vector's class is unknown, and a call on it boxes every vector: 1,500 ns a probe, not 14.
  Such a vector is now only ever an argument. The older scan had the same form, and was changed too.
- **An aligned `MemorySegment`** gave the best microbenchmark, 6 to 7 ns. With twenty loads in one method the compiler reached its limit of nodes and stopped inlining: 57 to 1,100 ns.
- **Sixteen columns written out** beat the loop by a third in a microbenchmark, and by nothing in a first join of 30 million: 24.0 against 23.9.
- **Laying rows out by size** within each 16,000 gained nothing that could be told from noise: 5.5 against 5.3 (busy). It stays because blocks by size need the same copy.
- **Sorting the keys first, and writing their probes in order,** gained nothing.
- **Huge pages, old blocks of 8 or 20 times the new rows, and fewer passes over the keys** each changed a night of 10 million by a tenth or less, but for huge pages on `zipf`, which lost a quarter.
- **Letting old rows probe for partners that share only six ranks** took `zipf`'s night from 6.5 to 11.1. Stopping at ten gained 1.1 there, and lost 0.9 on `tabular`. It stays at eight.
- **A rank's repeats** count in another column. Twice the first rank of a row was taken for a repeat, once after an office's number that equalled it. The brute-force test lost pairs both times.
- **The least heap grew.** A million rows on 8 cores ran in 96 MB before, and now do so only sometimes. They ran in 160 MB.

## Considered, and not built

- **A filter or trie of the new rows' keys.** At 125,000 new rows, nearly every key of two ranks that an old row has is taken.
- **Old rows kept on disk by key.** That is nine to sixteen copies of the table.
- **Pigeonring's chains,** which would fix a probe at ten columns. They wrap around the signature's end, and so fail for a partner that ends early.
