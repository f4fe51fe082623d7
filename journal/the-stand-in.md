# The full stand-in, and what faults cost

The figures and commands are in [the benchmarks](the-stand-in.md#benchmark-the-stand-in). Bytes are the outside count unless said otherwise.

## Where the first run's time goes

The first run at full size, on `553f5cd`, took 327 s. Release 0.3.0 took 349 s on the same records, so the 213 s that its page gave for `storm` records does not carry over.

| Seconds | Phase | CPU seconds | Limit |
|---|---|---|---|
| 0 to 15 | Cutoffs and plan | 400 | 1,000 full TLS handshakes, and the sample |
| 15 to 94 | Signing | 2,400 at the offices | All 32 cores |
| 94 to 275 | Two joins: of what had arrived, and of the rest | 650 and 3,200 at the owner | Its cores |
| 275 to 306 | Crowds and verification | 550, mostly at the offices | Rounds, each of which reads records again |
| 306 to 327 | Ids and publication | | 11.5 MB of copies on the leader's 10 Mbit/s |

The goal of 130 s would need all of it in about 3,500 CPU seconds, and it took 7,900. Signing takes 48 microseconds a record here, because the 976 small offices have only the quick compiler.
Its profile is flat: tokenising 36%, coding 21%, ranking 14% and decompressing 9%. With the optimising compiler, an office on one core takes 21 microseconds. So signing was left as it is.

The run showed two faults. The class cache had been trained with the vector module, so all 976 offices refused it. With it, the cluster starts in 118 s instead of 152.
And an owner between two joins said that it was verifying, so 175 s were booked under `verify`.

With the join by keys, three runs took 272, 301 and 274 s. Signing and the owner's link take 83 to 124 s of that, the join 71 to 113 s, verification 26 to 38 s and publication about 20 s.
Nights took 24.6 s before calls were [limited by their answers](transport.md#many-small-answers), and 27.0 and 29.0 s after. So that limit may cost 2 to 4 s here, where the imitated links drop nothing; it was not timed alone.

## Offices that drop out

With 1% of the offices cut off at any moment, a night was decided after 125 s and published after 166. The leader asks all offices for their byte counts in up to two rounds, and each round waits 20 s for one that is silent.
It now waits 3 s, and the receivers count for the silent ones. That night was not run again.

A run with five offices away completed, but its checker ran the machine out of memory before it had printed the interim result's time. That fault was then measured at 20 million records.

## One node away for a minute

These nights had 2 million records on 100 offices, where a calm one moves 0.89 MB. The moment matters most, and repeats do not hit the same one, so single figures do not isolate a change.

| Cause | Seen | Change | Afterwards |
|---|---|---|---|
| A killed owner lost up to a second of batches | 1.52 times; 170 of 328 KB of signatures sent again | It saves them as soon as they are added | 1.40 times; 34 KB again |
| A restarted or absent node made the leader count all offices' bytes twice | 57 KB instead of 28, by the own count | Absent nodes are left out, and those that were awaited are asked first | One round |
| A node that was cut off called every office. TCP repeated each request about nine times, and every connection was dialled again | 3,078 packets resent with three nodes cut | `IsolationGuard`: while nothing is heard, eight peers are called | Under test, 8 of 24 peers are called |
| TCP had backed off on connections that were written to during the cut | Done 20 s after the return, at 5 million | They are replaced when the first peer is heard | 4 s, three times |
| The waiting client asked for progress each second, through the voters | About 1 KB a second | It waits up to 10 s while nothing changes | Not measured alone |

What remains is a cut in the moment when all offices are answering. Each then repeats up to a full packet nine times, and nothing that the receiver does can stop it: 2.05 times at 2 million, and 1.53 at 5 million.
Calling an eighth of the offices at a time would bound that. By arithmetic it adds about 2 s to every calm night of 6 s, to save 10 KB an office on a rare one, so it was not built.

## A lasting error

An owner with a full disk began again every 10 s, and each time fetched the whole night's batches. After a failure it now fetches from one office, and from twice as many whenever their batches are saved.
The pause grows to 5 minutes. `status` names the owner and the disk's error throughout.

## Sixty nights with absences

A script drove 100 processes with 60,000 random token sets and 800 changes a night. It asked for every run by hand, so each was published, and checked complete and interim results against a join of its own.
Three offices were killed or paused at any time. Links were not shaped.

| | Calm night | With absences |
|---|---|---|
| Connections kept open, and the interim result polled three times a second through a non-voter: before, 37 nights | 326 KB | 1.5 times |
| Connections reset each night, as `bench` does, and polled every 3 to 10 s: now, 60 nights | 538 KB | 1.10 times |

The two rows differ in method, so they do not show a gain. Each late publication had cost two rounds of byte counts, and up to 20 s of waiting for a paused office.
The script's polling is in the count, at about 45 KB of status and 35 KB of the voters' reads a night in the first row. Two runs of the second row could not be read back, and were not checked.

Working files rose from 1.6 to 2.7 MB while the records grew by a fifth. The owner kept dead rows until they were a third of its table, and now compacts at a ninth. That changed little here.
The rest is the table's growth, and 50 bytes of index for each office and night, which compaction does not merge. All files together stayed at 375 bytes a record.

## Eight cells at 480 million

The planner used 8 of 20 fit owners although links were the limit. On a sample of the same generator, this is the best plan for each number of owners, with the model's times:

| Owners | Signatures sent | Largest cell | First run | A night |
|---|---|---|---|---|
| 4 | 103% | 25.9% | 2,526 s | 177 s |
| 8 | 106% | 14.1% | 1,335 s | 87 s |
| 12 | 106% | 13.8% | 1,304 s | 84 s |
| 20 | 108% | 13.8% | 1,304 s | 84 s |

One family has no cheap cut, so further owners gain 2% of the time and cost 1.2 MB a night each. The choice is right, and is the same at 2.4 billion. A faster link for that family's owner is what would help.

## Benchmark: the stand-in

These figures are of release 0.4.0. [The method](outside-count.md#benchmark-method) gives the machine and the terms.

The stand-in is 50 million `national` records with the storm's two clusters of 50,000, in 1,000 node processes on one idle machine. Links have 10 Mbit/s, and `--head-link` gives one office 100.
It takes 15 minutes, 100 GB of memory and 20 GB of disk.

    NEARJOIN_JAVA_OPTS=-Xmx44g ./nearjoin bench --profile national --storm-size 50000 --records 50000000 --offices 1000 --seed 9140 \
      --link 10mbit/40ms --head-link 100mbit --days 1 --no-baselines --check own-checksum

| | With the fast link, three runs | Every link at 10 Mbit/s, before the owner's join was tuned | Release 0.3.0 | Must | Goal |
|---|---|---|---|---|---|
| First run, with 2,423,140,806 pairs | 2.24% | 2.63% | 8.75% | 4.5% | 3.3% |
| Its seconds | 272, 301, 274 | 423 | 349 | With the fast link, no slower than 0.3.0 | **130: missed** |
| A night | 0.047% | 0.066% | 0.332% | 0.12% | 0.08% |
| Its seconds | 24.6, 27.0, **29.0** | **42** | 60 | 28 | **10: missed** |
| Owners | 1, on 32 cores | 3, on 8 cores each | 13 | | |
| The busiest one received, in the first run and the night | 618 MB; 8.7 MB | 257 MB; 3.9 MB | 180 MB; 6.2 MB | | |
| Its CPU seconds | 1,930 and 2,210; 280 | 1,365; 182 | 224; 57 | | |
| The largest node's memory | 16 GB | 2.4 GB | 2.8 GB | | |

The one machine is the limit: all nodes need 5,300 to 6,000 CPU seconds in a first run, which is three minutes of its 32 cores. The offices take over half of that, since they run without the optimising compiler to fit in memory.
The first of the three runs is of an earlier commit, 8a60d40. The third was not put to the oracle, and had the others' checksums. Release 0.3.0 ran once, gains nothing from the fast link, and was not checked.

## Benchmark: what faults cost

These figures are of release 0.4.0. [The method](outside-count.md#benchmark-method) gives the machine and the terms.

These runs add `--days N --faults-from 2` and the options in the table to [the stand-in's command](the-stand-in.md#benchmark-the-stand-in). A calm night moves 14.8 MB there.

| Fault | Records | Bytes, as a multiple of a calm night's | Time | Must | Goal |
|---|---|---|---|---|---|
| `--kill owner --strike-by kill,cut,pause --strike-after 4s --strike-for 60s` | 50 million | **1.14**; 1.08; 1.02 | **30, 23 and 20 s** after the return | 1.3 times; 15 s | 1.1 times; 5 s |
| The same, struck 2 to 7 s into the run, on 8 cores | 5 million on 100 offices | 1.02 to 1.28, and once **1.53** for a cut | 4 to 14.5 s after the return | The same | The same |
| The same with `--kill leader` | Likewise | 1.15 to 1.25, and once **1.45** for a cut | 1 to 5 s after the return | The same | The same |
| `--drop-out 0.01`: 42 outages, the longest of 103 s | 50 million, at 8a60d40 | 1.07 | 166 s, or 1.6 times that outage | 3 times | **1.5 times** |
| `--away 5` | 20 million on 400 offices, without clusters *(busy)* | 1.06 | An interim result after 23 s; a calm night took 13 | A calm night and a minute | |

An owner that is struck before its join still has to do it, which takes 11 s of the stand-in's night. A cut costs most when it falls while all offices are answering, since TCP then repeats each message about nine times.
`--away` runs the oracle beside the cluster, and at 50 million records the two do not fit in 128 GB.

Three of 100 offices were away on each of 60 nights, each for 1 to 7 nights, with 800 changes a night among 60,000 records. Every night had a right interim result, and the latest complete one was at most 14 nights old, against a must of 23.
The nights moved 1.10 times the calm bytes, against a must of 1.3, and disk stayed at 375 bytes a record. [The journal](the-stand-in.md#sixty-nights-with-absences) has the method, and a harsher count.

## With three hubs

One run of `b48d698a7` on an idle AMD EPYC of 32 cores: the stand-in's command with `--seed 9813 --hubs 3 --up=--owner-heap-mb=8000`. The cell was sliced. The earlier figures are of one owner on another day, so this is no comparison in turn.

| | Measured | Earlier | Must |
|---|---|---|---|
| Starting 1,003 nodes; loading | 391 s; 426 s | 118 s to start | |
| First run, with 2,488,738,665 pairs | **317 s**, and 7,676 s of CPU | 272 to 301 s, and up to 6,000 | 200 s |
| Its bytes | 5.35%, or 2.5% without slices and their copies | 2.24% | |
| A night | **Over 31 s** | 25 to 29 s | 18 s |

The plan took 21 s, signatures 121, the join 121, verification 38 and ids 10. That CPU alone is 240 s of the machine, and hubs that share it gain nothing by slicing. The nodes took 114 GB of the 128.
Our limit of 20 minutes ended the night while it fetched ids, because the start was three times as slow as we had allowed for. Why it was slow is not known.
The first run's count and checksum equal the oracle's, which ran apart on the same seed. The night was not checked.
