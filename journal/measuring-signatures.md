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

`4b7591a` and `beef024` ran alternately on an idle machine of 32 cores, both driven by the newer `bench`, with the command of [the stand-in](the-stand-in.md#benchmark-the-stand-in).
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

## With no fast link

`4b7591a` and `ebbf1d3` ran alternately on an idle machine of 32 cores, both driven by the newer `bench`:

    ./nearjoin bench --launcher BUILD/nearjoin --profile tabular --records 5000000 --offices 20 --seed 9301 --link 10mbit/40ms --days 2 --no-baselines --check own-checksum

| | 0.3.0, with 20 shards | Signatures, with 1 cell |
|---|---|---|
| First run | 11.07% | 2.35% |
| Seconds | 67.2, 64.9, 64.3 | 75.5, 77.5, 74.9 |
| CPU seconds, all nodes | 1,001, 950, 886 | 505, 493, 477 |
| A cold night | 0.225% | 0.037% |
| Seconds, six nights | 7.5 to 8.5 | 5.7 to 6.4 |
| CPU seconds, all nodes | 132 to 154 | 23 to 27 |
| Disk for a record, after a night | 807 bytes | 413 bytes |
| Seconds to `load` a million `regional` records into one office | 16.7, 15.4, 16.2 | 19.7, 19.9, 21.2 |

The first run is a sixth slower, since the one owner's link needs about 50 s for its signatures. A single table has no cheap cut, so the plan keeps the bytes and pays the time.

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
| A voter | A heap of 2 GB, and 2 GB of disk for 30 million pairs. The leader of the first run needs about 5 GB of heap | [Measured](results-in-segments.md#benchmark-results-at-the-registrys-size) at twice that size; the leader's is an estimate |

Two cases have no margin. `national` records would move 9% to 11%. And if all of a night's records share a word that the order has never seen, its owner needs about 7,000 CPU seconds:
15 minutes on eight cores.

### Figures of 0.3.0 that were not measured again

Under `--protocol postings`, these were also measured:

| | Bytes | Time |
|---|---|---|
| The stand-in with `storm` records and every link at 10 Mbit/s (seed 5034): first run; a night | 5.50%; 0.194%. The busiest link carried 127 MB | 213 s; 28 s |
| The same first run with the leader, an owner and 24 more killed, and 24 paused; with `--harsh` | 5.73%; 5.59% | 287 s; 261 s |
| 10 million `regional` records on 20 offices, on an idle machine (seed 5012): first run; nights with connections still open | 3.47%; 0.071% to 0.079% | 37 to 42 s; 2.6 to 4.4 s |
| A night with no change | 1.5 KB an office | 0.4 s |
| Clusters of 500,000 among 2 million records, with 224 billion pairs, in 2 GB heaps (seed 4107) | 18.6% | 83 s *(busy)* |
| `--up=--tokeniser=qgram:3`, 20,000 `regional` records on 5 offices (seed 5106): first run; a night | **32.5%**, three times compress-and-ship; 0.77% | |
| 1 million records on 20 offices, with an owner killed for 15 s; with the leader | 4% to 8% more; 0.4% more | About 20 s more; 15 s more |
| A renewal of the token order, every 75 to 110 days at a growth of 0.94% a day | A first run | |
| `scripts/nights`: 60 nights with faults | 75 KB a night, or 136 KB as the mean of all nights. Disk went from 530.7 to 533.4 bytes a record | |
| `scripts/nights -Dcalm=true -Dnights=100 -Drecords=20000 -Dday.kinds=CORRECTIONS` | Disk rose by 2.15%, which [**fails the script's check**](nights.md#a-small-cluster-fails-the-stricter-disk-check) of 2% | |

    NEARJOIN_JAVA_OPTS=-Xmx40g ./nearjoin bench --protocol postings --records 48000000 --offices 12 --equal-offices --probe --seed 5107 --days 0 \
      --check pairs-oracle-last --no-baselines

Twelve offices of 4 million records, each in a 2 GB heap, shared one disk and 32 cores. They moved 3.51%, and one that was killed was ready again in 3.0 s.

| Each node may use | The run | Single writes to one office meanwhile: median | The slowest 1%, against a target of 20 ms |
|---|---|---|---|
| Eight cores, the default | 79 s | 4.0 ms | **62 ms** |
| Three (`--up=--java-option=-XX:ActiveProcessorCount=3`), about its share | 103 s | 3.9 ms | **33 ms** |

Both miss: the writes [wait mostly for a core](writes-during-a-run.md).

`load` saved 4 million records in one office in 41, 48 and 49 s (`generate --offices 1 --seed 5108`): 82,000 synced records a second or more, against a target of 50,000.
Today's tokeniser is [slower](canonical-values.md), so expect less.

| One office's store alone, 4 million records, three runs (`records.store.StoreBenchmark DIR 4000000`) | |
|---|---|
| Synced bulk writes | 97,000 to 99,000 a second |
| The slowest 1% of single writes, during scans | 1.5 to 1.8 ms |
| Opening it, with a warm page cache | 1.8 s |

| Reading a storm, on 4 cores *(busy)* | |
|---|---|
| `pairs`, piped to `wc -l` | 13.6 million pairs a second or more as CSV, and 7.1 million as JSON Lines |
| The same for pairs outside blocks | 6.0 to 7.9 million as CSV, and 3.8 to 5.0 million as JSON Lines. With the cores shared, 3.8 and 2.6 |
| One record's 49,000 partners | 0.11 s over HTTP. The command takes 0.45 s to start |
| A view of the review page | 0.13 to 0.30 s |
| Counting two blocks of 50,000, then of 500,000 | 1.6 s, then 10 s. Heavily drifted blocks stay quadratic |

`scripts/bench-link 10mbit 1000` holds `--link` against the kernel's shaping: 10 MB to one peer took 8.61 s against 8.65 s, and 20 KB to each of 1,000 took 17.1 s against 17.6 s.
`--link` does not imitate a queue that overflows.

An idle day's heartbeats took 1.1 MB, whatever the cluster's size. GroupJoin, in Mann, Augsten and Bouros's `set_sim_join` (`bench --peer`), took 9.7 s for 1 million records, against the oracle's 1.8.

Compress-and-ship of the full size, with `storm` records, takes 385 s: 16 s of `zstd -9`, 330 s at 100 Mbit/s and 38 s for the oracle.

The three signature runs' bytes differ by 12% on the same records. The likely cause is that plans change to a finer resolution at 20 million records. The same runs with every link at 10 Mbit/s were not made.

## Reading half a million clusters

A million records in 500,000 clusters of two, in 10 offices on links of 10 Mbit/s and 20 ms *(busy)*, were read over HTTP:

| | Seconds |
|---|---|
| A page of clusters, with or without filters | 0.14 to 0.16 |
| The members of 1,812 clusters; the same as a command | 0.18; 1.9 |
| One verdict for 125,000 clusters | 34 |
| A worklist of 25,241 pairs, with one field of both records | 5.9 |

## The messages alone

These are the messages alone, without TLS, TCP/IP, ids or results; [benchmarks.md](../docs/benchmarks.md) has whole runs. They come from one run each of the real signer, codes, join and verification in one process, with one cell.
Generated records are 1 million on 20 offices, with seed 77, on which nothing was tuned. The files have their rows dealt to 10 offices.

| Bytes a record | Sample and plan | Signature | Later steps | In all, with verification | A night, for each new record |
|---|---|---|---|---|---|
| `regional` | 0.2 | 11.2 | 0.3 | 12.2 | 13.3 |
| `sparse-ids` | 0.2 | 10.7 | 0.3 | 11.7 | 12.9 |
| `national` | 0.2 | 11.8 | 0.2 | 12.8 | 13.7 |
| `dense` | 0.3 | 14.3 | 0.3 | 15.7 | 16.7 |
| `storm` | 0.2 | 10.1 | 0.5 | 11.2 | 12.6 |
| `tabular` | 0.1 | 13.8 | 0.2 | 14.8 | 15.8 |
| `zipf` | 0.2 | 12.9 | 0.3 | 14.3 | 15.3 |
| `mixed` | 0.3 | 12.4 | 1.4 | 15.5 | 18.7 |
| Madison's assessor table, 1,477 rows | 3.1 | 10.3 | 1.1 | 15.3 | |
| Pittsburgh's city-owned parcels, 12,887 | 0.8 | 6.0 | 0.3 | 7.1 | |
| Chicago's, 12,986 | 0.5 | 3.9 | 0.3 | 5.3 | |

With only the C1 compiler and a heap of 64 MB, a batch of 250,000 takes 5 microseconds of CPU a record to sign, 6 to encode and 3 to decode, on a busy machine.

On 500,000 `national` records, a night takes 13.9 bytes for each new record, and 19.0, 19.9 or 21.2 with an unseen notice of 15, 30 or 58 words. To measure again:

    mvn -q test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
    java -cp target/classes:target/test-classes:$(cat target/classpath) \
      nearjoin.join.signatures.coding.SignatureBytes $(mktemp -d) national 1000000 20 77

Give a folder of records in place of the last four words, or add the length of a notice.

## Benchmark: first runs

These figures are of release 0.4.0. [The method](outside-count.md#benchmark-method) gives the machine and the terms.

    ./nearjoin bench --profile P --records 5000000 --offices 100 --seed SEED --days 0 --check own-checksum --baseline-sample 60000

| Profile | Seed | Moved | Bytes a record | Compress-and-ship, estimated | Must | Goal |
|---|---|---|---|---|---|---|
| `national` | 9101 | 2.18% | 13.5 | 11.7% | 4% | 2.7%, and a quarter of compress-and-ship |
| `regional` | 9102 | 2.11% | 13.2 | 11.0% | 4% | The same |
| `sparse-ids` | 9108 | 2.09% | 12.4 | 9.8% | 4% | The same |
| `dense` | 9105 | 2.71% | 16.9 | 17.5% | 4.5% | 3.3% |
| `storm`, with 2.4 billion pairs | 9106 | 2.15% | 13.4 | 10.9% | 4.5% | 3.3% |
| `tabular` | 9104 | 2.71% | 16.0 | 12.7% | 4.5% | 3.3% |
| `zipf` | 9107 | 2.48% | 15.1 | 33.5% | 4.5% | 3.3% |
| `mixed` | 9103 | 2.42% | 17.0 | 10.7% | Half of compress-and-ship | A third |

All meet their goals. Of `national`'s 13.5 bytes, signatures are 11.6, verification 0.6, result copies 0.1, the sample and plan 0.2, crowds 0.1, and TCP/IP headers 0.7.

The price is one busy owner. Each of these runs had a single cell, whose owner received 55 to 75 MB, which is 83% or more of all bytes. It used 115 to 195 CPU seconds *(busy)*,
and 1,025 for `mixed`. No node took more than 2.0 GB of memory. Disk was 320 to 510 bytes a record with the mirrors, and 670 for `zipf`.

Bytes a record must grow by less than 20% from 1 to 50 million records, and the goal is 5%. `national` records in equal offices of 50,000 take 13.3 at 1 million. With uneven offices of that mean size they take 13.5 at 5 million, 13.9 at 20 million and 14.0 in [the stand-in](the-stand-in.md#benchmark-the-stand-in): 5% more.
Twenty uneven offices with 1 million records take only 10.7 to 11.7, because the largest owns the cell and keeps its signatures at home. **From there, bytes a record grow by 19% to 31%.**

## Benchmark: nights

The first table is of release 0.4.0. [The method](outside-count.md#benchmark-method) gives the machine and the terms.

    ./nearjoin bench --profile national --records 10000000 --offices 20 --seed 9110 --day-kinds ordinary,ordinary,notice --check own-checksum --baseline-sample 20000

| Day | Moved | Of the data | The alternative | Seconds *(busy)* | CPU seconds, all nodes |
|---|---|---|---|---|---|
| First run, with 4 cells | 128.6 MB | 2.07% | 11.9%, estimated | 106 | 809 |
| Ordinary, with 1.25% changed | 2.08 MB | 0.033% | 0.151% | 10 | 74 |
| Ordinary | 2.19 MB | 0.034% | 0.151% | 18 | 131 |
| A night of the 5 million `tabular` records above, on 100 offices | 1.56 MB | **0.053%** | 0.161% | 8 | 47 |

All nodes shared 8 cores. At 10 million, nights meet the must of 0.06% and the goal of 0.04%. They move 22% to 23% of the day's changes under zstd, so **the goal of a fifth is missed**.
Each office also pays for [connections and small calls](an-offices-fixed-bytes.md#benchmark-connections), so smaller offices save less: the `tabular` night moves a third of the alternative.

A night whose new records all carry an unseen notice must move at most 1.3 times the bytes of the night before. **The goal of 1.05 is missed**, since a longer record needs a longer signature.

| 1 million records | Seed | The night before | With the notice | Bytes | CPU seconds *(busy)* |
|---|---|---|---|---|---|
| 30 words, with `--hubs 1` | 9130 | 347 KB | 411 KB | 1.18 times | 11.5, then 10.7 |
| `--notice-words 58` | 9158 | 318 KB | 407 KB | 1.28 times | 9.8, then 10.7 |

## Benchmark: the posting protocol

These figures are of release 0.4.0. [The method](outside-count.md#benchmark-method) gives the machine and the terms.

    ./nearjoin bench --profile P --records 1000000 --offices 20 --seed SEED --days 1 --no-baselines --protocol postings

| Signatures / postings | First run | Its busiest link, both ways | That node's CPU seconds *(busy)* | A night | Its busiest node's CPU seconds |
|---|---|---|---|---|---|
| `national`, seed 9120 | 2.13% / 5.63% | 12.0 / 7.5 MB | 61 / 33 | 0.048% / 0.184% | 9.9 / 3.2 |
| `regional`, seed 9121 | 1.92% / 3.51% | 10.9 / 5.0 MB | 59 / 26 | 0.047% / 0.143% | 8.8 / 2.8 |
| Taiwan by county | 3.03% / 6.49% | 7.4 / 3.4 MB | 38 / 25 | | |

Postings moved more bytes in every case. But they spread the work over eight or nine owners, so their busiest link and busiest machine have about half as much to do, and a third in a night.
The gap [widens with size](measuring-signatures.md#time-against-030). They may therefore finish sooner where no office has a fast link and many cores.

## Against a C++ join

    ./nearjoin bench --profile P --records N --offices 12 --seed 9811 --days 0 --link 10mbit/40ms --head-link 100mbit --up=--heap-mb=400 --check own-checksum --baseline-sample 15000 --peer set_sim_join_nostat

The peer is GroupJoin from a third party's copy of Mann's ssjoin 0.1, with two names changed so that it compiles. It has one thread, and gets its records tokenised on all cores.
Each row is one run on four cores of a busy machine, which our twelve nodes shared, and equalled the oracle. Shipping is `zstd -3`, calculated at the centre's 100 Mbit/s. That favours the peer, since our offices had only 10.

| Seconds | A first run | Compress and ship | Then GroupJoin | Or the oracle |
|---|---|---|---|---|
| `tabular`, 100,000 | 14.5 | 1.1 | 1.2 | 0.9 |
| 300,000 | 22.7 | 3.2 | 10.9 | 1.8 |
| 1 million | 37.4 | 10.6 | 136 | 4.6 |
| `national`, 1 million | 39.8 | 8.8 | 17.1 | 5.0 |

GroupJoin grows with the square, and did not finish 2.5 million `tabular` records in 400 s. So we win from about 400,000 of those by interpolation, and from about 1.5 million `national` ones by projection.
Our own oracle is the faster rival. With it, shipping wins at all these sizes.
