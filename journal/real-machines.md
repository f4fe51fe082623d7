# Separate machines

Two things cannot be learnt from processes that share a kernel. SIGKILL drops no unsynced write, and the simulated disk does not lie under the
Raft library, so nothing had tested the run log against a power cut. And nobody had followed the deployment guide on machines that really are apart.

Both trials ran commit c49e47e, from the release archive, on separate virtual machines: one AMD EPYC core and 4 GB each, MTU 1500.
Their network is tunnelled and uses the same core, and processors vary, so times are rough. Each trial was made once.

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

## What got in the way

- With the voters' URLs set as in the guide, `load` refused every office that was not a voter: "No address is known". `backup` and `record` find offices in the same way.
  Local clusters had hidden this, because their `cluster.json` lists everyone. The client now asks the voters for the members' addresses.
- `status` took 21 s during the partition. It now gives up on a node 4 s after the last other answer.
- While the run waited for the cut-off site, it named one office for the first 30 s, though ten were out of reach. `status` named them all. Not changed.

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
