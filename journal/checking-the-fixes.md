# Checking release 0.5.0

The program is that of 7a9cd33. All checks shared one machine of 32 cores, whose load was between 40 and 160.

| Check | Method |
|---|---|
| Simulation | Five times `-Dtest=SimulationTest -Dseeds=150 -Dreviewed.seeds=60 -Druled.seeds=60`, from the seeds 9500001, 9520001, 9530001, 9540001 and 9550001. Each number is played under several scenarios, and each play counts as a seed |
| 100 processes | The tester of the core recorded every call through 200 s of crashes, pauses, partitions, damaged bytes, old disks and a rollback. Its checker has a join and a model of its own, and on an earlier record noticed all 21 deliberate spoilings |
| Five nodes | Each had a link of 10 Mbit/s from `scripts/office-links`, and an ext4 image. A cut dropped its packets, and shut the file system down without a flush. A file written just before each cut was lost, as it should be. `scripts/check-promises --records 2000 --cluster-members 60 --seed 8102 --seconds 240` judged. Cuts came at random times, and were not aimed at publication |
| Public files | Parcels of Chicago, Madison and Pittsburgh, Febrl's third set, and 20,000 of Tom Brijs's baskets, dealt by row. Before each later run, every office deleted 10 records, changed 20 and copied 20 |
| Upgrades | The tester of the operator's tools followed the changelog, and then restored the old releases' backups |

## What did not pass at once

- On 2568fd7, one of 450 seeds, 9400042, did not finish a replacement within a minute, at a load of 230. Its log shows pauses of the JVM that were longer than the election timeout, and it passed on a quieter machine. Three more timed out so for a fixer. The load is the presumed cause.
- The scripts of two known bugs gave no verdict within their own time limits: that of a block with 100 MB of text, and that of a worklist with long fields. Both held when run again, the first in 400 s of its 420. On 2568fd7 the first was as slow.
- The script of [75](bugs/75.md) cannot set its case up any more. Its replacement holds, and fails on 0.4.0.
- A first try with five nodes ended when its checker's classes were rebuilt under it.
- Two new tests of [429](bugs/429.md) raced with a pending verdict.

The registry's size and the stand-in were not run again.

# The scripts of old bugs, on 0.6.0

168 scripts each replay one bug of 0.4.0 on real processes. All ran on e5395d55 and again on 566e8574, at a load of 30 to 140 on 32 cores. Later commits, among them reports in datagrams, were not covered.
On 566e8574, 166 held, none showed its bug, and two could not set their case up (see below). 18 scripts had to change, and each of those also passed without its trigger.

| What changed in the product | What the scripts do now |
|---|---|
| An overwrite takes a fencing token | Their HTTP clients repeat a call once with the token of a 428. So they test the default, and not `--plain-writes`. The two on late and undone writes also held with that option |
| A cluster is founded by an operator | Those that start empty voters run `voter found`. Those that follow the deployment guide also give the authority a domain |
| Emptied voters are not ready before a restore | Seven restore first, and wait for readiness afterwards. A first adaptation founded anew and then restored. It passed, but skipped the runbook's path, so only the script that needs an empty cluster's backup keeps it |
| A write needs witnesses | Five whose bug needs an acknowledged write at a lone office set `witnesses` to 0. Seven others that cut an office off or wait for its position held both so and by default. Two expect 503 where they expected 200: at an expired certificate, and at an office whose voters run 0.3.0 |
| Witnesses notice a rollback of a moment ago | The script that rolls an office back under `sync` accepts the loss, and goes on. It also held with `witnesses` at 0 |

The adapted scripts were not run on 0.4.0, which lacks these commands and options.

## The two without a verdict

- A silent MariaDB connection: `sync` could not connect for a minute. The script runs its clock 30 times as fast, which shortens the driver's timeouts. In 35 s at that speed, 9 of 24 passes failed to connect, and 12 of 27 under 0.5.0. With the real clock, none of 15 did. It had held on e5395d55.
- An empty backup: after `voter found --anew`, the voters were not all ready within 120 s. The script erases one voter's records too, and keeps no log. The first guess was a race in founding, but 26 more tries showed none.
  With one voter paused during the writes, the fourth office becomes a witness of them and survives. Then the emptied office rightly says that its records are lost, and is not ready: 3 of 3 tries. That is the presumed cause. The script now allows that answer, and holds with and without the pause.

## The evidence in sum

These checks ran on the program of release 0.5.0, on one machine. Testers still find [bugs](../README.md#known-issues) that such checks miss.

| Check | Size | Outcome |
|---|---|---|
| Simulated clusters | 2,100 seeds: 14,609 faults, 7,308 complete runs, 45,906 verdicts and 1,011 erasures | All passed |
| 100 processes with five voters, a schedule and reviewers, under a tester's own checker | 11 faults, 54 complete runs and 6,101 write requests | No broken promise |
| Five nodes with their own links and file systems, under `scripts/check-promises` | 6 imitated power cuts, 2 cut links, 23 complete runs, 1,023 verdicts and 20 erasures | No broken promise |
| 52,350 records of public files in five offices, with changes under a schedule | 40 runs, with a voter restarted after each | `verify` and all voters agreed after each |
| Used clusters of 0.4.0, upgraded node by node under load, and of 0.3.0 | One of each | Records, results, verdicts, credentials and backups opened whole |

An imitated power cut shuts the file system down without a flush. It cannot show a disk that lies about its cache, a torn sector, or separate kernels and clocks.
