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
