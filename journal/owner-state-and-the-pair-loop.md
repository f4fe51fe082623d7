# Owner state, and the loop that compares postings

## State

The design kept immutable files for each night. But a night that adds 1.25% touches almost every list
of more than a hundred postings, and most shared postings are in such lists, so the owner reads
most of its state whatever the layout. We therefore keep one stream in key order, and merge it with the
census. There is no compaction, and one code path. Offices do the same with their index.

The cost is that a night's *time* has a part that follows the data, while its bytes do not. In a
profile of nights at 3 million records, the three passes over the stream were 27% of the time, building
the lists for comparison 12%, and hosts checking old postings against new guests 21%. [A night's time](a-nights-time.md) says what was done about it.

## Spilling

Splitting a shard into partitions, each with its own rounds, would multiply the small messages: at
1,000 offices, 16 shards and 4 partitions we estimated 320 KB an office. So a message covers the whole shard, and
the rows under comparison live in a mapped file that the kernel spills.

## The pair loop

We expected the owners' loop to matter. In a profile of 4 million records on 8 offices it was 13% of the
time, and the same loop at the *hosts* was 40%: a large town's postings against its thousands of guests.

| `scripts/jmh`: one posting against a list | 100 | 10,000 |
|---|---|---|
| Scalar, stopping at the first partner (`d429f05`) | 286 ns | 24,100 ns |
| **Screening stretches with a branch-free loop that C2 vectorises (`ed1429b`)** | **82 ns** | **1,740 ns** |

AMD EPYC with AVX-512, on a busy machine; the scalar figures have a wide error.

## Lists as long as the registry's

The loop is quadratic, and the registry's lists are 48 times the stand-in's. We feared hours, and that was a wrong guess.

We cannot generate 2.4 billion records. But the generator draws its fields apart, so the postings of 50 tokens of one field, neighbours in the order, are like one
token's among 50 times the records. `filters.RegistryBenchmark` indexes records in 600 offices under the registry's order, pools lists in that way, and takes a sample of each
length through the real sieve, a level at a time. As a check, a tenth of 48 million records pooled by ten gave 12% fewer pairs than the whole, 9% fewer bits and 9% more time.
The check's tenth lacks most sources of its copies. Pooling also hides that a town's guests share its postcodes, so it flatters hosts.

| One of 150 shards: first run / night | 48 million | 480 million | 2.4 billion | 2.4 billion, `national` |
|---|---|---|---|---|
| Tokens pooled | 1 | 10 | 50 | 125 |
| Postings compared, millions | 2.6 / 1.2 | 26 / 15 | 129 / 84 | 182 / 148 |
| Pairs that the leads allow | 3e8 / 8e6 | 3e10 / 7e8 | 7e11 / 2e10 | 4e12 / 1e11 |
| The owner's CPU seconds | 0.9 / 0.3 | 18 / 3.3 | 195 / 33 | 787 / 146 |
| Its hosts' CPU seconds | 0.4 / 0.05 | 13 / 1.1 | 171 / 18 | 3 / 0.5 |
| Parity bytes for a record / for a change | 8.1 / 10 | 10.3 / 12 | 12.2 / 14 | 35 / 39 |
| Candidates for 1,000 records, once for each list | 30 | 30 | 30 | 33 |

These are of the scan alone, on a busy machine. A sample of 4 lists of each great length, instead of 12, gave 310 / 59 seconds at 2.4 billion.
The longest lists are of common tokens, which stand last in a prefix, so their leads refute them. Candidates grow only with the records: 128 buckets are still enough.
Most shared postings now wake each night, and decoding and saving 88 million took 13 s more.

## The list that does take hours

A word that the order has never seen ranks as rare, and stands early. If all of a night's records have it, as on a `drift` day, one owner gets one list of 28 million
postings with slack to spare. [Renewal](nights.md) comes too late for that night.

| CPU seconds for one such list *(busy)* | 0.6 million | 2.4 million | 9.6 million | 28 million, extrapolated |
|---|---|---|---|---|
| The scan | 21 | 377 | | 50,000 |
| Multi-index hashing, with cells of 16 to 32 | 20 | 254 | | |
| **Cells of 64 or so, fetched ahead and screened by the same vector loop** | 17 | 101 | 1,085 | 7,000 |

By the count of comparisons the first index should have won tenfold. But each cell costs two cache misses, as much as scanning hundreds of sketches. So `SketchIndex`
serves only bands of 16,384 or more, and only the searches for which it estimates less than the scan. Time then grows with about the power 1.7, and the list takes
twice the heap. With a radius of 10 in 64 bits, as hosts have, it cannot win.

The scan alone is `b08f41d`, and the index `5b2bb24`. The small cells were never committed.

A binary search without branches, for the lengths within reach, made no difference that we could measure.

Not built: sorting the questions by cell as well, so that both sides stay in the cache; and moving a new common word to the end of the order before it is indexed,
which would avoid the list.
