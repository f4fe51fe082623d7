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
