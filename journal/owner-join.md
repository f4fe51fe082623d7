# The owner's join

Large joins now take [another step](keys-for-the-probe.md). This page is about the search that came first, and that still has the rest.

## The problem

One cell may hold most of a registry, and a night joins 1.25% new signatures with all of it. The design's model took 16 to 38 microseconds of CPU
for each signature held, at resolution 64 and six ranks beyond the prefix. The plan then chose resolution 24 to 48 and two to five ranks, since bytes come first.
At resolution 24, two strangers meet under two common ranks seven times as often as at 64.

All times are CPU time for each signature held, from `OwnerJoinBenchmark`, on 8 virtual cores of a machine whose load was between 25 and 380. Most are single
runs, and the same run varied by a third. Trust factors of two, and not much less.

## The roofline

Measured with a small C program on that machine: 2.8 GHz, 8 simple instructions a nanosecond, 11 ns for a scattered cache line with many in flight,
22 GB/s for one core reading in order, and 0.7 to 4 s to touch a fresh gigabyte.

With keys of two ranks, a signature enters about 20 groups. Each entry costs two scattered lines (22 ns) and two counting sorts (about 10 ns): 0.65 microseconds a signature.
At resolution 48 about 0.8% of all pairs then meet. A probe of 512 rows is about 100 instructions, or 12 ns. So a night of 5 million against 400 million
needs 80 probes a signature, 1 microsecond, and about 1.7 in all: 85 s on 8 cores. These counts are estimates from the ranks' rates.

| One `tabular` cell, redrawn | Resolution, margin | Heap | Time on 8 cores, cold | Microseconds each |
|---|---|---|---|---|
| 10 million: a night; the first join | 24, 3 | 12 GB; 6 GB | 11 s; 31 s | 8.1; 23 |
| 35 million: a night; the first join | 32, 4 | 12 GB | 42 s; 124 s | 9.0; 27 |
| 400 million: a night | 48, 5 | 20 GB | 492 s | 9.3 |
| The same, stopped at 18% | 24, 2 | 20 GB | 920 s, projected | 18 |

So the large night is inside its limit of ten minutes, but takes four times its goal and six times its roofline. The smaller nights miss their goal of a few seconds.
The first join of 400 million was not run. It has about 55 pairs of blocks, each larger than the 35 million, so expect it to miss its limit of two hours.

    OwnerJoinBenchmark build p48 tabular 1000000      # with -DplanRecords=400000000
    OwnerJoinBenchmark grow t400 p48 400000000
    OwnerJoinBenchmark night t400

Signing 400 million generated records would take hours, so `grow` redraws a million real signatures. It keeps sizes and the rates of ranks, but has no
duplicates and no ranks that go together, so it flatters the join by an amount that was not measured.

## What each change gained

| Change | Data | Before | After |
|---|---|---|---|
| Keys of two ranks, and scans of 128 rows as a bit matrix | `tabular`, 4 million, resolution 24, margin 4: a night; a first join | | 6.6; 37 |
| Local ranks as skips | The same night | 5.5 | 4.6 to 5.0 |
| Copying rows in batches of 64, and parts by the cell's real least size | The same night | 6.6 | 5.5 |
| Keys of three ranks, with those two changes | The same first join | 37 | 36 |
| Vectors, which count to six | The same night; first join, cold | 4.6; 36 | 3.3; 20 (11 once compiled) |
| The smaller record probes, and bounds for each number of skips | `national` with a storm, 3 million, margin 2: first join | Over 53, stopped | 23 |
| Rarest ranks first, for whole signatures | 500,000 records with 70 of 80 tokens in common | Over 320, stopped | 22 to 41 |
| Splitting on a shared rank only where the pieces repay it | A cluster of 500,000 that drifts as a tree | Over 400, stopped | 98 |
| Counting the repeats of pairs that share a passage, and ranks up to the first end | `mixed`, 1 million: first join | Over 120, stopped | 77 |

With crowds, cold: a chain of 500,000 drifting records was connected in 2.5 s, 2.5 million pairs of five-token twins in 3.7 s, and the 100,000 of `storm` in 0.9 s.
A night of 2 million whose new records all carry a notice of 15 or 30 words took 5 to 6 microseconds, as an ordinary one does. A join of 100 rows takes 0.13 ms,
and a million rows were joined in a heap of 64 MB.

## Wrong guesses and failures

- **The first design assumed the model's signatures.** With seven ranks sure to be common, it does not matter which record of a pair probes. With three, a larger probe
  passes nearly every row. A cell of 15 million took ten times as long as its neighbours in a trial on separate machines, which is how this was noticed.
- **Local ranks are not always skips.** If one signature ends among them, the other's later ones count for nothing. The brute-force test lost pairs at once, and the step now
  takes only rows that are sure to share a rank.
- **Keys of three ranks gained nothing at 4 million.** A few small records decide how many ranks a pair is sure to share. The search may leave out the smallest 2.5% and join them apart.
- **Vectors lose on small joins.** Until they are compiled they cost about 5 s on 8 cores, against 2.5 s for the scalar loop. Joins of fewer than 2e13 pairs don't use them.
- **Huge pages** gained nothing at 4 million: 6.3 to 7.1 against 6.6 to 7.0.
- **An aligned copy of the matrix,** off the heap, gained nothing: 25 against 23 for the first join of 10 million.
- **Splitting on every shared rank** is right for a notice and ruinous for a drifting cluster, where each rank is missing from different rows.

## Considered, and not built

- **The model's prints, left to C2's auto-vectoriser.** Not measured. A bit matrix needs about a third of the instructions for a pair, and no vector population count.
  Its loops are a few words long, where C2's scalar loops before and after the vector one would take most of the time.
- **An index of the new rows alone,** probed by each old row. At these resolutions nearly every key of up to four ranks has new rows, so it saves no scattered read.
- **Equal partitions** (PartAlloc). A distance of 17 among 22 ranks leaves about one rank in a part.
- **Collapsing equal signatures.** Each is crowded after a few tests, and then shares a label with the others.

## What is left

Copying rows out of a block and the probes each take over a third of a large night, at four to eight times their rooflines. A likely cause of the first, not yet tested,
is that a block spans gigabytes of small pages. Entries that carry their own ranks
would avoid the copy. A first join repeats the grouping for every pair of blocks, so it needs passes by first rank, from disk, beyond a few hundred million.
