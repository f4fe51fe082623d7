# Separate machines

Two things cannot be learnt from processes that share a kernel. SIGKILL drops no unsynced write, and the simulated disk does not lie under the
Raft library, so nothing had tested the run log against a power cut. And nobody had followed the deployment guide on machines that really are apart.

Both trials ran commit c49e47e, and were repeated from 0d9985e on. They used the release archive, on separate virtual machines: one AMD EPYC core and 4 GB each, MTU 1500.
Their network is tunnelled and uses the same core, and processors vary, so times are rough. Each trial was made once on a commit.

## Power cuts

Four machines, three of them voters, with store, mirror, run log and results on ext4. A cut kills the processes without closing their connections and
drops what was not synced. A file written without a sync just before a cut came back empty on all four. Clients were on a fifth machine.
Each machine held a node of two clusters, so every cut struck both:

- one under the history checker of `scripts/check-promises` (`--records 4000 --seed 4101`), new for each of two series;
- one under a writer for each office that never paused and never sent an acknowledged batch again.

Publication lasts milliseconds, so a timed cut would miss it. A loop on the voter watched the `results` folder, stopped the process when a result file was
pending or had just been renamed, and then the power was cut.

| Series | Cuts | The checker |
|---|---|---|
| 1 | A plain office; the leader; all four, twice, once with a voter caught just after its rename | 2,196 acknowledged writes, 27 complete runs, 572 full reads: no broken promise |
| 2 | A plain office; a follower and the leader, each with its result pending; a follower after its rename; all four, 30 ms after the renames; all four, with the leader's result pending; all four | 5,313 writes, 72 complete runs, 950 full reads: no broken promise |

No run failed, and no cut needed an operator. In the second series a run followed the last after 2 to 5 s, and after 12 to 38 s across a cut; much of that is two JVMs starting on one core.
The steady writers had 916,836 records acknowledged in 305,614 requests, and every acknowledgement had the expected sequence number. Loading the same
records afterwards changed none, and `verify` found a run over them exact. One office's writer had used up its records before the last cuts.

One voter came back with a snapshot but without the Raft library's MD5 file for it. It logged a warning and went on: the snapshot is synced and has its own checksum.

**On one machine** (a95f11d), five nodes each had an ext4 image, and a cut kept only what had reached the image. After 14 cuts, 9 of them during publication,
the checker found no broken promise in 32 runs. With fsync turned off by `libeatmydata`, the first cut lost a run that the cluster had accepted, and the check failed.

**A mistake in the method.** In the first series, the restart script took a killed process for a live one, and left nodes down for up to 90 s.
That cost the series most of its planned cuts, hence the second.

### Again, with snapshots and replacements

Four clusters ran at once, each on five machines with three voters, and each under its own `check-promises --records 2000 --cluster-members 40` (seeds 6111 to 6114, 6121 to 6124 and 6131 to 6134).
One had the default timeouts, and three had `election_ms` 2000. Extra readers brought the run log to about a hundred entries a second, so a snapshot came every few seconds.
To aim a cut, an inotify watcher stopped a voter as it began a snapshot, renamed one, deleted the old one, closed or purged a log file, or moved a received snapshot into place. That caught 80 voters.

| Commit | Cuts in each cluster | The four checkers together |
|---|---|---|
| 0d9985e | The leader; both plain offices; one voter; all voters, 7 times; all five during `voter replace`, twice | 32,208 acknowledged writes, 705 complete runs, 15,283 full reads |
| 3f863ef | Both plain offices; the three first voters, 5 times; all five during `voter replace`, twice | 31,683 writes, 691 runs, 13,843 reads |
| 58fc4b9 | All five during `voter replace`, 3 times (one command had just ended) | 28,612 writes, 630 runs, 9,098 reads |

No promise was broken and no run failed. An earlier series was stopped unjudged after five rounds of cuts: we feared for the checker's heap, wrongly.

**An interrupted replacement was slow.** With the default timeouts it ended 68 s and 127 s after the restart, once only after 320 s and five more cuts, and the command had to be repeated.
With the short ones it mostly took 29 to 43 s. A thread dump showed a circle. The leader offers the joining office the roster before it adds that office to the log. The office, just restarted, checked in before it answered;
having a seat, it asked only itself; and it had no quorum until the leader added it. Only the wait's end, after six election timeouts, broke the circle. In the simulation that is a second, so nobody saw it.
That check-in now stays in the background (58fc4b9), and eleven interrupted replacements ended 9 to 19 s after the restart.

Seen, and not changed:

- A cut while a snapshot is written left its `.pending` file behind, here 20 KB. The next start now deletes it.
- A joining voter once logged "No voter has an intact copy of the file". No read failed the checker. Probably it was still at an old entry, whose run retention had dropped: seven runs lasted seconds here.

## Thirty offices in three sites

Ten machines a site, with round trips of 40, 80 and 120 ms between sites. Each site had one voter and four offices fit to own shards. They were set up as
[the guide](../docs/deploy.md) says, with its `rate_cap` of 8 Mbit/s and the default timeouts. The machines had one disk each and no systemd.

    nearjoin generate data --records 1500000 --offices 30 --seed 4101 --days 4
    nearjoin load data/day-N && nearjoin run --json
    nearjoin verify --records 1500000 --offices 30 --seed 4101 --days N

The outside count is the sum of each machine's nftables counter of what it sent from or to port 7400. The kernel may count several segments as one packet there,
so it can be short of some headers. The data grew from 934 MB to 969 MB.

| Day | | Time | Own count | Outside count | Of the data | `verify` |
|---|---|---|---|---|---|---|
| 0 | First run | 32.5 s | 38.1 MB | 39.8 MB | 4.26% | exact, 17,706 pairs |
| 1 | A night | 9.3 s | 1.13 MB | 1.60 MB | 0.170% | exact, 17,878 |
| 2 | One site cut off for 46 s, in mid-run | 103.9 s | 17.5 MB | 18.9 MB | 1.99% | exact, 18,065 |
| 3 | An owner's machine destroyed in mid-run | 78.8 s | 10.6 MB | 11.4 MB | 1.19% | exact, 18,203 |
| 4 | A night | 6.1 s | 1.14 MB | 1.61 MB | 0.166% | exact, 18,379 |

**The partition** cut off a voter and four of the eight owners. It added 95 s and 17 MB. After 30 s of silence the leader gave their shards to other nodes, which
built them from nothing. That bought no time: the new owners needed the absent offices' postings too. The run ended 55 s after the network had healed.
An owner is also an office, so a run cannot end before a silent owner returns. Keeping its shard until it is back, and moving it only if its state is gone,
might have saved most of those bytes. That was not tried.

**The destroyed owner** was also the largest office, with 178,610 records. Its backup (27.6 MB) was taken after the day's load. A new machine was there 40 s after the loss;
installing took 3 s, `restore` 4 s, and the same run ended 30 s later, with no loss to accept. It added 70 s and 9.8 MB: one shard was rebuilt, and one office sent everything afresh.
The night after cost what the night before the faults had.

### Again, at 0d9985e

The same set-up with seed 6101. Each office loaded its own files, and the counters were read every half second. The data grew from 934 MB to 969 MB.

| Day | | Time | Own count | Outside count | Of the data | `verify` |
|---|---|---|---|---|---|---|
| 0 | First run | 17.4 s | 33.1 MB | 34.6 MB | 3.71% | exact, 18,688 pairs |
| 1 | A night | 3.8 s | 0.88 MB | 1.10 MB | 0.117% | exact, 18,856 |
| 2 | One site cut off for 46 s, in mid-run | 99.6 s | 14.7 MB | 16.0 MB | 1.68% | exact, 19,008 |
| 3 | An owner's machine destroyed in mid-run | 65.2 s | 7.9 MB | 8.6 MB | 0.89% | exact, 19,145 |
| 4 | A night | 3.4 s | 0.92 MB | 1.14 MB | 0.118% | exact, 19,333 |

The partition again took a voter and four owners, and cost as before: four shards were rebuilt, and the run ended 52 s after the healing. For most of those it still named the healed offices as silent.
TCP's backing off is the likely cause, but we did not look. The destroyed owner had 111,813 records and a backup of 17.3 MB, so it was smaller than last time. A new machine was there after 32 s,
installing and `restore` took 4 s, and the run ended 22 s later. What that office sent on that day was counted where it arrived.

## What got in the way

- With the voters' URLs set as in the guide, `load` refused every office that was not a voter: "No address is known". `backup` and `record` find offices in the same way.
  Local clusters had hidden this, because their `cluster.json` lists everyone. The client now asks the voters for the members' addresses.
- `status` took 21 s during the partition. It now gives up on a node 4 s after the last other answer.
- While the run waited for the cut-off site, it named one office for the first 30 s, though ten were out of reach. `status` named them all. At 0d9985e the run named several after 10 s.
- `scripts/cache-classes` failed in a shell with the guide's `NEARJOIN_CA` and `NEARJOIN_CREDENTIAL_FILE`, as an admin's is at an upgrade. It now unsets them.

## The systemd unit

The unit had never been run. `north` was set up from the release archive as the guide says, in Debian 12 (systemd 252) under QEMU's software emulation, with a second
disk for the mirror. The other two voters ran outside it, without systemd. It began on 63bc880 and was upgraded halfway to a build with the [guarded ports](outsiders.md#connections-that-send-nothing). Each step was made once.

| Step | Seen |
|---|---|
| `systemd-analyze verify` | No complaint. `security` rates the unit 5.1, "medium" |
| Start, load 6,000 records, run | Complete |
| The sandbox, seen from the node's mount namespace | Data, mirror and a private `/tmp` writable; `/etc/nearjoin` and `/opt/nearjoin` not; no disks in `/dev`, and `/root` empty. No capabilities; 65,536 files; the class cache in use |
| SIGKILL in mid-run | Restarted. The same run completed, and `verify` found it exact |
| `systemctl stop`, and a shutdown | Status 143, counted as success; the stop took 1.7 s |
| A boot with both disks; without the mirror's | The node starts; it does not, and the mount point stays empty |
| A crash of the JVM | **Its report went to the private `/tmp`, which the restart deleted.** The unit now has a working directory, and after a SIGSEGV the report was there |

The crash came unasked: on two emulated processors, the JVM twice died at the entry of a compiled method. On one it never did, so the emulator is the likely cause.
The guide's upgrade step also left the old unit in place, and now copies the new one.

## Simulation seeds

The thirty machines then ran `SimulationTest` at 4bfbc1e, 50 seeds at a time each, for seeds 20,001 to 23,000. None gave a wrong answer. Seed 22095 got stuck:
for a minute no run could be started, and `office-0000` said that it waits for a leader. [Fault checking](fault-checking.md) has the cause and its remedy.

### A deadlock in the JDK

At 0d9985e, 31 machines ran 354 JVMs of 50 seeds each, from between 300,001 and 319,950. In 352, all 17,600 seeds passed. Two JVMs stood still for good, with the batches from 305201 and 316151; not even the test's timeout could print.
The thread dumps were alike:

1. A platform thread loads a class from a jar. It holds the jar's lock, and waits for the lock of the JDK's `Cleaner`.
2. That lock is free, but promised to a virtual thread, which waits for a carrier.
3. Every carrier is held by a virtual thread that waits for a class, and cannot let go meanwhile.

These JVMs had two or three carriers, and a node has eight, or four if lean. Giving the test eight would have hidden a fault that a node can have too: a small program that arranged the three steps hung with eight carriers, in six tries of six.
Now each node has a platform thread that starts a virtual one every ten seconds, and lends the JVM more carriers if that gets no turn. With it the small program went on, six times of six.
The first version raised the limit and waited, and took 20 s in its test: the pool starts a carrier only when work comes to an empty queue, or fills one. So the guard fills one.

With the guard, 700 seeds passed, those two batches among them, and at 58fc4b9 so did seeds 340,001 to 343,100. The guard never had to act, so these runs say little about it: the small program is the evidence.
Those batches took 150 s instead of 90. The machines had slowed: on the same 20 seeds, the old code, the new, and the new without the guard had medians of 65, 59 and 61 s.
