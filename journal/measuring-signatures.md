# Measuring the signature protocol

The current figures and their commands are in [the benchmarks](../docs/benchmarks.md). This entry compares them with earlier versions.
All bytes are the outside count, and every run equalled the oracle. The signature runs are from `beef024`, but for the clusters, Taiwan, the faults and `regional` at 1 million, which are from `028362a`.
One fault run was lost while it loaded, when another job used up the machine's threads, and was made again.

## Bytes against 0.3.0

First runs of 5 million records on 100 offices. The seeds differ: 5102 for 0.3.0, and 9101 to 9108 for `beef024`.

| Profile | 0.3.0 | Signatures |
|---|---|---|
| `national` | 7.05% | 2.25% |
| `regional` | 4.26% | 2.20% |
| `sparse-ids` | 4.79% | 2.16% |
| `dense` | 6.90% | 2.78% |
| `storm` | 5.01% | 2.26% |
| `zipf` | 12.56% | 2.56% |

The profiles that 0.3.0 never saw were run on its nodes with `bench --launcher`, at 1 million records on 20 offices, with seed 2201 and cold nights.

| 0.3.0 | First run | A night | With a notice of 30 words | Signatures' first run |
|---|---|---|---|---|
| `national` | 5.75% | 0.202% | 0.259% | 2.13% |
| `tabular` | 10.34% | 0.260% | 0.370% | 2.73%, at 5 million |
| `mixed` | 15.95% | 0.615% | 0.528% | 2.48%, at 5 million |
| `clusters`, 140,000 | 24.6% | 7.2 KB for each new member | | 7.37%, and 988 bytes a member |

## Time against 0.3.0

`4b7591a` and `beef024` ran alternately on an idle machine of 32 cores, both driven by the newer `bench`, with the command of [the stand-in](../docs/benchmarks.md#the-stand-in).
The size was cut to 20 million records on 400 offices, since six full runs take well over an hour. 0.3.0 has no `--head-link`, and got `--up=--office-link=office-0003=100mbit/40ms`.
It chooses such an office last as an owner, so the faster link gained it nothing.

| | 0.3.0, with 8 shards | Signatures, with 1 cell |
|---|---|---|
| First run | 8.15% | 2.30%, 2.57%, 2.57% |
| Seconds | 182, 185, 177 | 149, 111, 118 |
| CPU seconds, all nodes | 3,074, 3,121, 2,865 | 3,238, 2,279, 2,728 |
| The busiest link, both ways | 127 MB | 256 to 289 MB |
| That node's CPU seconds | 158, 156, 144 | 1,638, 926, 1,136 |
| The largest node's memory | 2.2 GB | 6.8 GB |
| Disk for a record | 593 bytes | 380 bytes |
| A cold night | 0.279% | 0.049%, 0.052%, 0.052% |
| Seconds | 25.6, 23.8, 22.5 | 21.7, 16.8, 17.1 |
| CPU seconds of the busiest node; of all | 24 to 29; 362 to 417 | 206 to 304; 313 to 433 |

The median first run takes 65% of the time, and moves a third of the bytes. The work is about the same, but one machine with all 32 cores now does two fifths of it.
0.3.0 found three more pairs of 2.4 billion. It reads values as written, and each version equalled the oracle under its own settings.

The first of the three signature runs sent 235 MB of signatures, and the others 267 MB. Its owner took 44% to 77% more CPU. That fits a plan on either side of
the step from resolution 24 to 32, which lies at exactly this size, but the plans were not kept. If so, the step costs 12% in bytes and saves a fifth of the time.

## What got worse

- **A night's time, probably, where links are fast.** On an idle machine, 0.3.0 took 2.8 to 4.4 s for a night of 10 million `regional` records on 20 offices, and moved 0.071% with its connections still open.
  Signatures took 21 and 33 s for `national` records at a load of about 110, and moved 0.034% cold. The times are not comparable, but 139 CPU seconds do not fit into 3 s of 32 cores.
  On 20 million records and an idle machine, a night's CPU in all was the same for both versions, but most of it now falls on one node.
- **The busiest link.** One cell takes nearly all bytes: 12.0 MB at 1 million `national` records, against 7.5 MB for the busiest of eight shards.

## Older figures

These were in the benchmarks for 0.3.0, whose protocol is now `--protocol postings`.

| Bytes a record, `regional` or `storm` | The design's model, at 50 million | 1 million, 20 offices | 5 million, 100 | 50 million, 1,000 |
|---|---|---|---|---|
| Sample and order | | 1.5 | 1.8 | 2.2 |
| Census | | 3.2 | 3.9 | 5.0 |
| Push | | 2.8 | 2.8 | 3.1 |
| Headers | | 3.0 | 3.1 | 3.3 |
| Sketches | | 7.4 | 10.2 | 14.6 |
| **Filtering** | **31** | **17.8** | **21.8** | **28.2** |
| Names, verification, results, control | | 3.0 | 3.1 | 3.7 |
| TCP/IP headers, and resent packets | | 1.4 | 1.6 | 2.4 |

**Real files**, row i in office i mod 10, without the first column of a CSV file, by the nodes' own count. They are so small that fixed costs are much of it.

| File | Records | Pairs | Moved | Of the data |
|---|---|---|---|---|
| Retail baskets (Tom Brijs) | 88,162 | 511,521 | 974 KB | 24% |
| Pittsburgh's city-owned parcels | 12,887 | 2 | 168 KB | 6% |
| Chicago's city-owned parcels | 12,986 | 2,379 | 223 KB | 17% |
| Madison's assessor records | 1,477 | 11 | 102 KB | 16% |
| Febrl 3 (Peter Christen) | 5,000 | 777 | 154 KB | 44% |

### Against the first version

Commit `3af8e66` sent plain postings and shipped candidates. It and the compact protocol ran alternately, on seeds 7001, 7002 and 7003:

    ./nearjoin bench --launcher BUILD/nearjoin --records N --offices 20 --seed SEED --days 1 --no-baselines

| `regional` | First version | Compact | Seconds, first version | Seconds, compact |
|---|---|---|---|---|
| 200,000, first run | 272% | 4.52% | 13.3, 16.4, 10.9 | 8.8, 6.8, 6.8 |
| 1 million, first run | 453% | 4.16% | 101, 82, 71 | 13.2, 11.1, 11.8 |
| 1 million, a night | 453% | 0.168% | 81, 65, 67 | 2.6, 2.3, 2.6 |

Disk went the other way. The first version took 320 bytes a record after a night, mirror included; the stand-in of 0.3.0 took about 610.

### The stand-in under 0.3.0

With `storm` records and every link at 10 Mbit/s, the first run took 213 s and 80 minutes of CPU. It waited for the 32 cores for about half its time, and for the owners' and the leader's links for the rest.
On a slower machine it took 248 and 240 s, alternating with `63bc880` at 279, 256 and 269 s. Smaller `regional` runs, with seed 5103 and the same links:

| Records | Nodes | First run | Time | The leader sent and received | Its CPU |
|---|---|---|---|---|---|
| 0.5 million | 10 | 3.09% | 11 s | 2.8 MB | 24 s |
| 5 million | 100 | 4.28% | 38 s | 3.3 MB | 18 s |
| 5 million | 1,000 | 7.14% | 125 s | 4.3 MB | 23 s |
| 50 million, `storm` | 1,000 | 5.50% | 213 s | 35.4 MB | 65 s |

Thirty separate machines are in [their own entry](real-machines.md).

### The projection for the registry

Not measured: 600 offices of 4 million `regional` records, on 10 Mbit/s links. The plan gives about 150 shards of 256 million postings, four times the stand-in's size.
Comparisons were timed on lists of the registry's length, [pooled from 48 million records](owner-state-and-the-pair-loop.md#lists-as-long-as-the-registrys)
(`join.postings.filters.RegistryBenchmark regional 48000000 1 10 50`).

| | Projection | From |
|---|---|---|
| First run | 6.1% to 6.6% | The stand-in's 34 bytes a record, and the further parity bits of longer lists |
| The busiest link | The leader's: about 1 GB, so 15 minutes. An owner's: 500 to 600 MB | The stand-in's 19 MB of matches, ids and result copies, times 48; its 127 MB, times 4, and those bits |
| Its time | About half an hour | Those two links, one after the other, and 195 to 310 CPU seconds of comparisons for each owner |
| A night | 0.10% to 0.13%, so **at or a little over the goal of 0.1%** | 30 million changes at 42 to 56 bytes, and 90,000 conversations at 2 KB |
| A night's time | A few minutes, so within the goal of 15 | About 12 MB on an owner's link, 46 to 72 CPU seconds for its shard, and 3 s to publish |
| An owner | A heap of 2 to 3 GB, and about 10 GB of working files in a first run. Of those, 5 GB are rows, and 3.5 GB in a night | One shard of that size fitted 2 GB, but came from 4 offices. More offices leave fewer postings at home |
| A voter | A heap of 2 GB, and 2 GB of disk for 30 million pairs. The leader of the first run needs about 5 GB of heap | [Measured](../docs/benchmarks.md#results-at-the-registrys-size) at twice that size; the leader's is an estimate |

Two cases have no margin. `national` records would move 9% to 11%. And if all of a night's records share a word that the order has never seen, its owner needs about 7,000 CPU seconds:
15 minutes on eight cores.
