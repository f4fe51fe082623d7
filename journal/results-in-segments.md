# Results in segments, and verdicts in files

## Problem

In 0.3.0 a result was one object on the heap, rewritten whole each night. 15.6 million pairs with UUIDs for ids could not be published. With short ids, adding 300 pairs to 30 million
took 18 s and wrote 107 MB, and a voter needed 6 GB. Verdicts lay in the run log's state, which was full after about 150,000.

The figures are in [the benchmarks](results-in-segments.md#benchmark-results-at-the-registrys-size). All times here are from a machine whose 32 cores had 20 to 190 runnable threads.

## A library, or files of our own

SQLite is a dependency already, so it was tried first: tables of records and pairs with the runs of their birth and death, indexes by version, id, cluster and partner, and ids as 16 bytes.
Both held 5.7 million pairs that share no record. SQLite 3.40 ran from Python, with a 1 GB cache, once.

| | SQLite | Segments |
|---|---|---|
| Disk | 1,242 MB | 392 MB, with two blocks of 50,000 |
| Written by a night of 300 pairs | 13 to 16 MB, to its log alone | 42 KB |
| Written by a night of 400,000 | 741 MB | 35 MB |
| CPU for that night | 12.6 s, with no clusters or totals | 2.4 to 3.3 s |

Random ids dirty a page each, in every index. An LSM store such as RocksDB would write less, and was not measured. Its files differ from voter to voter, so no logged digest could prove a copy, and repair and
backup would need a second format. Neither offers clusters in the order of their size.

## What is in a segment

The first plan was Lucene's: each night's pairs in a segment, and tombstones for records. A cluster would then span segments, and listing clusters would need a union-find over 120 million records for each run.

So a segment holds **whole clusters**, and a night rewrites those that it touches. That kept nearly all of the old code: the touched clusters are loaded as a small result, the old merge is applied, and totals change by the
difference. The update on the wire kept its form too. The price is that one giant cluster costs its whole size on each night that touches it: 500 new members in each of the storm's two blocks wrote 4 MB.

Segments stop at 2 million records. That bounds a voter's heap, and lets compaction use the same loader and writer, with no streaming merge. A look-up by id then probes about 70 segments. That is microseconds for a reader, but it is most of
the cost of a pass over all verdicts, which takes minutes for 10 million. Only a run from nothing needs such a pass.

| Bytes to each voter for a pair that shares no record (20,000 pairs) | zstd level 1 | Level 19 |
|---|---|---|
| Without ids | 5.8 | 5.7 |
| Ids that count up | 8.7 | 8.3 |
| UUIDs, packed into 16 bytes | 37.8 | 37.7 |

Level 19 took three times the CPU, so level 1 stays. On a `storm` of 200,000 records under the posting protocol, a first run's copies took 298,358 bytes, against 298,396 in 0.3.0.
The night took 9,302 against 7,566. That protocol now asks offices whether corrected members kept their tokens; the signature protocol knows, and does not ask.

## Words of deleted records

Trimming the pivot was not enough: a tombstoned block stays in its segment until compaction, which may never come. So tokens lie in small files of their own, and a dead block is cut out of its file on the night that it dies.

## Checking mapped files

Checking a file once, when it is mapped, misses all later damage. Checking at every access would cost a page's CRC for each number. Pages therefore have a flag, which is cleared each second.
At first only a new reader cleared it. That missed the worst case: a run that holds its base for hours while it waits for an office.

## Verdicts that follow tokens

| Option | Why not |
|---|---|
| A token digest for each record in the result | 32 bytes a pair on every link |
| Fetch digests when a verdict is given | A verdict would need both offices up, a bulk verdict would cost a call for each record, and 0.3.0's verdicts have none. They would also go stale with the tokeniser |
| Compare only neighbouring runs, and store nothing | A record that is deleted in one run and back in a later one loses its verdict |

The digest is taken when a judged version *leaves* the result. The run that named it is still kept then, so its office has it, and both versions are tokenised by the same rules.

Bulk verdicts could have been written as a file and logged by a pointer. They would then be ordered before single verdicts that were logged earlier, and every index would have to start again. They go through the log
in batches instead: 10 million took 212 s without Raft.

## Wrong guesses

- One Bloom filter over all verdict files seemed enough. With 10 million verdicts, searching each of the files was half of all samples. A filter for each file cut the first listing by verdict after a start from about 100 s to 49 s.
- Each reader waited up to ten seconds for verdicts to be carried over. During a pass of minutes, that made every request take ten seconds. Readers now share one wait.
- Counting open and confirmed records by office scanned all records for each request: 14 s. Each segment now corrects its last count, and sparse sets of clusters are not scanned: 1.1 s.
- Streaming lost its batched reads in the move to mapped files, and scanned each UUID for commas: 1.0 µs of CPU a pair. Mending both gave 0.6 µs. The second record's id still misses the cache; ids in the order of their clusters would cure that.

## A mark trails its log

A voter that stopped between a publication and its sweep kept the mark of the run before. A rolled-back log had passed that mark, so the newer result, which only the
lost log had named, was deleted and not set aside. `DivergedLogTest` met that once on a busy machine. A mark now also names the log's epoch, and no log has passed a mark of another epoch.

## Benchmark: results at the registry's size

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

One voter with 2 GB of heap and 8 cores *(busy)* held 60 million listed pairs with UUIDs for ids, from 600 offices, two blocks of 50,000, and 10 million verdicts. No two listed pairs of the first 60 million
share a record, which costs the most. They took 4.1 GB of disk, and the verdicts 1.2 GB. The files were in the system's cache.

| | Measured | Must | Goal |
|---|---|---|---|
| Building and syncing a night of 400,000 changed pairs, five nights | 10 to 13 s with 30 million pairs held, and 28 to 33 s of CPU, on an oversubscribed machine. Another voter then decodes and builds it, which was not timed | 10 s | 2 s |
| Written by a night of 300 pairs | 45 KB; 179 KB on the one night in ten that compacted. Large changes also rewrite the verdict index, 16 MB | 1 MB | 100 KB |
| A record's partners over HTTP, median and 99th percentile | 6.4 and 11 ms. With 45,000 partners, 28 and 45 ms | 50 ms | 5 ms |
| The review page's calls, 99th percentile with 50 auditors | 53 ms. In the first half minute after three starts, 88, 159 and 256 ms, the last during one verdict for 117,000 clusters. The slowest call took 862 ms | 1 s | 200 ms |
| Of those, findings and progress | 63 ms at most; after a start, 115 to 362 ms | 1 s | 200 ms |
| Listed pairs as CSV | 5.1 to 10.9 million a second into nothing, and 6.4 million over HTTP | 5 million | 15 million |
| All 2.2 billion pairs as CSV | 17.1 million a second into nothing | 5 million | 15 million |
| Ready after a start | 12 to 18 s | | |

The nights are from `cluster.resultstore.ResultsBenchmark FOLDER 60000000 10000000 5150 CLUSTER_ID`, in the test classes, and the streams and partners from seed 9041. It adds the pairs 950,000 at a time, with no Raft or network.
A real node then served that folder, after `voter restore FOLDER/state.zip`, to `server.api.ReviewBenchmark URL SECRET_FILE 50 30 SEED`. Each auditor makes about one call a second, and one in twelve is a verdict.

`scripts/bench-publish 30000000 SITES` takes a first run from made-up findings of the same shape until three voters hold its result. Each is a process with 2 GB and 8 virtual cores, and they speak TLS on loopback, without Raft or entities.
The must is 120 s, and the **goal of 40 s is missed**.

| Voters | Each fetches | Seconds, each run |
|---|---|---|
| At one site | The result's files, 2.2 GB on disk | 53, 57, 59 |
| At three | An update of 1.35 GB, which would take 108 s at 100 Mbit/s | **137**, 115, 102. The first, which misses the must, had a contended host |

The first 24 to 28 s bring in the findings and ids, and include making them up.
A whole run of 2.5 million pairs with random hexadecimal ids of 240 bytes took 220 s on four nodes of 2 GB that shared 16 cores. Of that, ids took 28 s, and publishing on three voters 29 s.

With verdicts, by `join.signatures.leader.FirstRunBenchmark FOLDER 30000000 10000000 SEED`, on 8 cores *(busy)*, one try each:

| | Seconds |
|---|---|
| After another run from nothing, going through 10 million verdicts, of which a million lapse | 71 |
| Indexing those verdicts from nothing; their 2 million fixed findings | 22; 9 |
