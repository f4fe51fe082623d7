# Packed rows, longer keys and crowds

Times are CPU time on 6 virtual AMD EPYC cores of a machine whose load was between 10 and 130, with a node's JVM options and `-Xmx16g`. Most are single runs, and one run varied by a third.
*Before* is the search of [keys for the probe](keys-for-the-probe.md), on the same files. Every run crowded as many rows as it did. The figures are in [the benchmarks](folds-and-anchors.md#benchmark-one-large-cell).

## Crowds

**Problem.** `CrowdsBenchmark` gives a share of the records a clause of 20 words that the plan has never seen. With half of a million `tabular` records so crowded, a night's step 1 took 121 s, against 3 s for step 0.
That is 40 ns for each pair of a new and an old crowded row, where an ordinary night takes under 0.01 at 50 million. The profile was `PairFilter.walk`: nearly every pair passed the filters.
Crowds of true copies were never dear: 0.3 s with a third of the cell crowded.

There were three causes. Keys were not used once a rank was known to be common. The filters took the shortest signature of a size for all, and in a crowd the lengths differ by a factor of two. And nothing stood between a filter that failed and the exact test.

| Change | Data, in step 1 | Before | After |
|---|---|---|---|
| `Passages` alone: each clause's rows form a group that disregards its ranks | `tabular`, 10% of 3 million: a night | 30 s | 28 s: keys took none of its rows |
| `ExactScan`, to which a scan hands over when its filter fails | The same | 28 | 2.3 |
| `RankCuts`: the smaller record probes, cut at a rank that its partners reach | `national`, 50% of a million: the first join | Stopped at 100 s of wall time | 307 |
| A few odd probes no longer give a key up | The same | 307 | 192 |
| Padding a cut probe with the skips that it has used | The same | 192 | 29 |

The last row was the surprise. The filter allowed every probe of a size the skips of the one with the fewest local ranks. Two skips too many let twelve times as many strangers pass.

**What is left.** A night's step 1 takes 2.8 s for 0.5 million crowded rows and 20 s for 2.1 million: seven times as long for sixteen times the pairs. So a crowded row costs 5 to 10 µs a night, and a square term remains.
About 1% of a crowd end before their cut or say too little, and are scanned against all. Larger crowds were not run.

**Crowding a clause's rows unseen** would be linear and still exact. It was not built, since step 1 parts 92% to 99% of them, and the next step costs each about 34 more ranks.

## The roofline

Measured in C on the same machine:

| | Lightly loaded | Busy |
|---|---|---|
| A scattered row of a gigabyte; with huge pages | 15 to 22 ns; 9 | 19; 14 |
| Reading 32 bytes in order, and scattering them to 256 lists | 3 and 7 | 4 and 10 |
| A probe of 16 columns against 512 rows | 6.4 | 10.6 |

In a night of 50 million `tabular` rows, an old row has about 16 keys and 25 probes. At 19 and 8 ns, with 10 ns to list a key and 0.15 µs to decode the row, that is 0.8 µs. The join takes 2.2:
0.8 to fetch rows, 0.5 to probe, 0.4 to list keys, 0.15 for local ranks and the rest to read and copy. A fetch takes 35 to 45 ns in the join, twice the C loop's, and we did not find why.

A key of three ranks costs about 100 ns in a first join: 28 to fetch, 23 to probe, 14 to fill a matrix, 17 to list and the rest for hits and ranges. We had estimated 30.

## The join by keys

Rows are copied once, in order of size, to one cache line each, already translated to columns. Each held row starts its counter at what its own size needs. That ends the two kinds of probe, near and far,
and the second direction, in which a night's old rows were held. `KeyChoice` picks between blocks of positions, which suit a night, and parts with keys of one to three ranks.

| Change | Data | Before, µs a row | After |
|---|---|---|---|
| Half a line a row, in symbols of ten bits (commit bb202505) | `tabular`, 10 million: a night, warm | 2.5 | 2.0 |
| A whole line of chars, one round of listing, and old blocks of 44 times the new rows, not 20 | The same | 2.0 | 1.35 |
| All of those | `national`, 10 million | 3.1 to 3.6 | 2.4 |
| Copying a second symbol's rows side by side, before the third | `tabular`, 10 million: the first join, with three ranks | 14.6, warm | 13.5, cold |
| Counting full words against a scan's allowance | `mixed`, 1 million: the first join, warm | 27 | 20 |

Other shapes, before and after, in µs a row:

| | Cold | Warm |
|---|---|---|
| `zipf`, 1 million: the first join | 17; 14 | 10; 6.4 |
| `clusters`, 1 million | 30; 31 | 19 to 27; 18 to 20 |
| `national` at 0.9, 2 million | 7.0; 6.9 | 3.2; 2.0 |
| `national` at 0.6, 700,000 | 243; 192 | |
| A drifting cluster of 100,000 | 52; 58 | |
| `tabular`, 1 million, in 160 MB | 24; 22 | |
| `national`, 10 million, in 1 GB: a night | 4.3; 4.0 | 3.5; 3.1 |
| `qgram:3`, 200,000: a night | 18; **27** | 12.6; 8.7 |

The last row's cold night is 1.7 s dearer, probably because the exact scan's vectors are not yet compiled.

## Wrong guesses and failures

- **Estimates were again a third of the truth,** although we knew that they had been twice before.
- **Smaller rows are not quicker to fetch.** A fetch costs a cache line either way, and ten-bit symbols took 11 instructions a column.
- **Touching 256 rows before copying them** gained nothing. **Huge pages** took a quarter off the fetches of a night of 50 million, and nothing off its total.
- **Dropping a key's probes that have no partner before fetching them** gave 2.5 against 2.6 at 50 million, and smaller old blocks 2.6. Neither could be told from noise.
- **Keys of three ranks do not pay at 10 million.** A few odd sizes decide how many parts there can be, so a row has 106 keys, not 39. With more parts it has 63, but blocks for the pairs left over held every row under 150 keys.
  Those pairs now get keys of one rank where that is cheaper.
- **One list for both roles** is right for like sizes. For the few odd ones it refilled every matrix for probes without partners: 23 µs a row.
- **Looking for passages everywhere** took a drifting cluster from 64 to 105, and slowed `mixed`. Whole signatures and long records are now left alone.
- **Giving up a key for its look-alikes** defers its strangers too: `clusters` went from 20 to 54. Only a key with 32,768 held rows is given up for them now.

## Considered, and not built

- **A side file in the search's order.** Reading and copying rows is a tenth of a night. The rest needs a copy for each key, 700 bytes a row or more.
- **Entries that carry their rows** through two sorts. By the C loops that is 20 ns a key, as a fetch is.
- **Blocks of more than 67 million rows.** One array holds no more, so a first join of 400 million lists each row six times, where once would do. That is the largest gain left for such a join, given about 250 bytes of heap a row.
