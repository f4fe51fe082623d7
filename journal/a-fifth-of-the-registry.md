# 120 and 480 million records on separate machines

**The problem.** Every figure for the registry's size was a projection, and release 0.3.0 had finished no shard of 480 million records in 57 minutes.

**The method.** `national` with the storm's clusters, in 600 uneven offices on about 100 virtual machines in three sites, with round trips of 40 to 120 ms.
Each node had a network namespace with a link of 10 Mbit/s, shaped and counted by the kernel (`scripts/office-links`), and a rate cap of 9 Mbit/s. Each figure is one run.

| Outside count | 120 million | 480 million |
|---|---|---|
| Owners | 4 cores; the join before it was tuned | 8 cores |
| First run | 2.38%, 877 s | 3.04% and a little more; 1,208 s until it was failed, then 538 s |
| The busiest link's bytes, and their time at the cap | 220 MB, 195 s | 1,156 MB, 1,027 s |
| An owner's CPU in the first run | 1,800 to 2,900 s | 5,300 to 8,300 s |
| A night, cold | 0.051%, 128 s | 0.048%, 120 s |
| A night with an unseen word | 0.047%, 106 s | 0.052%, 106 s |
| A night with 1% of the offices out, the leader killed and the busiest owner restarted | 0.055%, 280 s | Not run |

## What it showed

- **At 120 million the join was the limit, not the link.** All signatures were in after three minutes, and the last join of each cell took six to nine more.
  The first guess was the storm's cell alone. That was wrong: the status left out cells whose progress had not changed, so seven looked finished. The owners' CPU counters showed all eight at work.
- **At 480 million the owners' links were full for most of the first quarter of an hour.** The planner made 8 cells both times, although 20 or more offices were fit to own one.
- **A failed run kept its work.** Two machines were lost, with 16 offices' disks, 17 minutes into the larger run. After `office accept-loss` and loading those offices again,
  the next run moved 678 MB by its own count, where the first had moved over 8 GB. What those offices sent before the loss went uncounted; it is about 0.3 GB, or 0.1% of the data.
- **Publishing is slow on a thin link.** The first result's copies to two voters were 129 MB, and publishing took 163 s.
- **Not explained:** the larger nights' outside counts were 25% and 42% above the nodes' own. Packets resent when 600 offices fill an owner's queue are the suspect; they were not counted. [A smaller trial](transport.md#many-small-answers) showed such drops, and the remedy.

The full size was not run, for lack of time: by arithmetic, its busiest link alone would need an hour and a half.

## Benchmark: separate machines

These figures are of release 0.4.0. [The method](outside-count.md#benchmark-method) gives the machine and the terms.

600 uneven offices held `national` records with the storm's two clusters. Each node had a network namespace behind a [link that the kernel shaped](../docs/local-cluster.md#several-machines) to 10 Mbit/s,
a `rate_cap` of 9mbit, and default timeouts. There was no faster link. Round trips were 40 ms inside each of three sites and 80 to 120 ms between them, but the eight offices of one machine had no delay to each other.
Bytes are the sum of the offices' interface counters, less Ethernet headers, with all connections reset before each run. Store and mirror shared a disk.

    ./nearjoin feed --profile national --storm-size 50000 --records N --offices 600 --seed SEED --day-kinds ordinary,drift,ordinary,notice --day D --office OFFICE
    ./nearjoin run; ./nearjoin audit; ./nearjoin verify --planted ...

The oracle was not run at these sizes. [`audit`](../docs/promises.md#auditing-a-run) and `verify --planted` checked the last run of each instead.

| 120 million records, 74.7 GB, seed 3302, 101 machines | Moved | Of the data | Time | The alternative, estimated |
|---|---|---|---|---|
| First run, with 2,484,930,639 pairs | 1,781 MB | 2.38% | 877 s | 8,670 MB |
| A night of 1.5 million changes | 38.1 MB | 0.051% | 128 s | 119.6 MB |
| A night with an unseen word | 35.7 MB | 0.047% | 106 s | 121.5 MB |
| A night with 1% of the offices cut off at random, for up to 181 s, the leader killed for 60 s, and the busiest owner restarted | 42.6 MB | 0.055% | 280 s | 122.6 MB |
| `audit`, which agreed. All 1,229,252 planted pairs were there too | 99 MB | 0.13% | 138 s | |

Eight owners with 4 cores and 10 GB heaps held the cells, and their CPU was the limit: 1,800 to 2,900 s each in the first run, and 285 to 450 s in a night. These times are from before the owner's join was tuned.
The busiest link carried 220 MB. An owner took 5.2 GB of memory and 431 MB of disk, and the leader 2.3 GB and 228 CPU seconds. All disks held 362 bytes a record.

| 480 million records, 298.8 GB, seed 3303, 97 machines | Moved | Of the data | Time | The alternative, estimated |
|---|---|---|---|---|
| First run, in two attempts, with 2,478,088,375 pairs | 9,087 MB, and an estimated 300 MB from lost machines | About 3.14% | 1,208 s, then 538 s | 34,800 MB |
| A night of 6 million changes | 143.3 MB | 0.048% | 120 s | 474 MB |
| A night with an unseen word | 157.2 MB | 0.052% | 106 s | |
| `audit`, which agreed. All 4,875,967 planted pairs were there too | 99 MB | 0.03% | 242 s | |

Two machines with 16 offices were lost 17 minutes into the first run. They were replaced and loaded again, and a second run finished the work, so there is no undisturbed time. The estimate had been 23 minutes.
Eight of 20 fit owners held the cells, each with 8 cores and a 20 GB heap. More would gain nothing, since one family of records, a seventh of all, has no cheap cut.
Under those heaps an owner took up to 16.7 GB of memory and a voter 5.1 GB. An owner of 68 million signatures had 2.0 GB of working files, and disks were never the limit.

| The roofline at 480 million | The busiest link, at 9 Mbit/s | The busiest owner's CPU, on 8 cores | Measured | The larger bound, as a share of that |
|---|---|---|---|---|
| First run | 1,156 MB: 1,027 s | 8,300 s: 1,040 s | 1,746 s, in two attempts | 60% |
| A night | 15 MB: 13 s | 527 s: 66 s | 120 s | 55% |
