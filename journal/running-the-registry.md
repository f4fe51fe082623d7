# Running the whole registry

The [rehearsal](rehearsing-the-registry.md) has the question. [The second attempt](#the-second-attempt) answers it. **The first did not:** five of eight cells finished, and three were given up after 93 minutes. The same machines then ran 700 million of the records to the end.

## The machines

64 of three cores and 12 GB held the 600 offices, with heaps of 512 to 1,536 MB. The eight hubs had 8 cores, 32 GB and heaps of 22 GB. All were shared virtual Zen 3 cores, without AVX-512, and one hub lost up to half of its time to its neighbours.
Offices were 40 ms from one hub site, and 80 from the other and from each other. The seed was 77031. Offices ran `7115a52a`. Hubs ran `ee52b9b0`, and later that with the search of `33c392da` and then `a18ad65c`.

## What happened

| Minute | |
|---|---|
| Before | Loading took most machines 9 to 10 minutes, and the slowest 17. Its witnesses moved 252 MB |
| 0 to 32 | Nearly all signatures reach the hubs. The two links alone need 25 minutes |
| 27 | The hubs are restarted with a quicker search, since the first was on course for over two hours |
| 29, 46, 53 | Three machines are lost with their disks. Each time the losses are accepted, which fails the run, and the offices are loaded again. Owners go on joining |
| 60 to 65 | Five cells end their largest wave, in about 31 minutes. They are verified later, with the reloaded offices |
| 65 to 80 | Cells 4 and 5 stay at 100%, in piles too large for a round. Cell 1 has yet to reach its own |
| 74 to 83 | Restarts for a fix begin those three waves again |
| 93 | They are at 2% to 11%. The largest offices are retired |

By then 38.2 GB had moved between sites, or 2.56% of the data, and 6.9% in all. That has every signature, and some twice. It lacks three cells' verification, the ids, the result's copies, and what the lost machines had sent, about 0.1%.

## What it showed

1. **Every cell would have been sliced.** The planner judged each as if it had its site to itself, so each hub would have held 2.4 cells' rows, and run out of disk. We saw that in the code while the records loaded. Fixed.
2. **Degrees of latitude passed for local.** A region shares them, which hardly matters at 50 million records. Here 30 such stems had 5 to 40 million rows each in cell 1, and each cost a join of its own.
   The plan now refuses a stem that 5 million records abroad share. The largest local rank then has 2.2 million rows, and a signature takes 14.09 bytes in place of 13.84. No large run has had that plan. The owner also [copes better](folds-and-anchors.md) with the old one.
3. **Why cells 4 and 5 stalled is not known.** Cell 4 has few coordinates. Its threads were in the search of a large pile by blocks, which has since been replaced, and after the restart one thread worked alone. We guessed at rare clauses, of whose words three go together in up to 4.9 million rows. Samples of real rows did not bear that out.
4. **An owner fetched nothing new while it joined,** so one link rested for 8 minutes. Fixed.
5. **A restart of 15 seconds in a first run cost the hub its cell.** The standby took over, though it was busy with its own, and a join under way is never handed back. Open.
6. **After two failed first runs, one write makes an office sign and send everything again.** `Lineage.mayHaveMissedAPublishedRun` cannot know that no run was ever published. The leader now says which run was published last.
7. **Retiring 112 offices took 80 s,** and 88 more over 200 s, with many of them down. Each change sent every member the whole roster. Only changes travel now, which has not been timed there.
8. **Progress misleads.** Receiving counted offices, and a first run now counts signatures. An owner that is busy still names retired offices as awaited.
9. **Redrawn signatures flatter the join.** They had led us to expect no cell to differ from another.

**Our mistakes.** We did not learn the real plan, or look at its cells, before the machines were running. That takes eight seconds on one machine, and would have shown 1 and 2. And we restarted owners in the middle of waves, which cost more than the fixes gained.

## At 700 million

395 offices were left. [The benchmarks](running-the-registry.md#benchmark-with-hubs) have the figures. In the first night, the starved hub fell silent and its cell moved. Its standby's copy was far behind, so 69 million signatures were sent again. In the second, a fifth machine was lost, and the run rightly waited for its offices. So no night was calm.

## One cell of more than 2³¹ rows

Eight more hubs took the nights in [the benchmarks](slices.md#benchmark-one-cell-on-several-hubs). A hub's seconds for each billion rows held fit 345 + 90 for each million new ones. That is a line through two sizes, so it has not been tested.
For 13 billion rows and 30 million new ones it gives 39,500 s, or 22 hubs for 30 minutes.

## Benchmark: with hubs

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

[`scripts/registry`](../docs/local-cluster.md#several-machines) put 600 such offices on 64 machines, with eight hubs of 8 cores at two sites of 100 Mbit/s. The seed was 77031. [The journal](running-the-registry.md) has the machines, the builds and the causes.

The first attempt was given up after 93 minutes, against a must of 90, with five of its eight cells done. Three machines had been lost, and the hubs restarted several times.
The signatures took 32 minutes to arrive, where the links need 25. It had moved 2.56% of the data between sites and 6.9% in all, without the result's copies. The musts are 3.3% and 10%.

The smaller offices then went on alone. Each figure is of one run.

| 712 million records, 444 GB, about 390 offices | Between sites | In all | Time |
|---|---|---|---|
| 13.7 million writes with drifting words. A starved hub lost its cell, and 69 million signatures were resent | 0.288% | 0.57% | 328 s |
| 8.6 million writes. A machine was lost, so it never ended | 0.034% by then | 0.24% | |
| 7.5 million writes. A voting hub is destroyed. For a minute, the leader is dead and 1% of the offices are cut off | 0.038% | 1.11% | 186 s, unattended: 106 s after their return |

In the last, the links alone need 7 s, and the busiest hub's CPU 108 s. The first run and both finished nights had all 2 million planted pairs, by a `verify --planted` that left out the retired offices. `audit --sample 10000` of the last was stopped after 330 s. With its default sample it agreed, which bounds the records with wrong partners at 0.30%.
During the first night, offices took 460 single writes a second. A machine's median was 65 to 185 ms, and its **slowest 1% took 1 to 6 s**.

## The second attempt

**The real size gives a first run in 53 minutes, and nights of 8 to 12.** The nights miss their musts of time. [The benchmarks](../docs/benchmarks.md#separate-machines) have the table.

    scripts/registry plan DIR OFFICE_HOSTS HUB_HOSTS --profile national --records 2400000000 --offices 600 --seed 52770 \
      --storm-size 50000 --day-kinds ordinary,ageing,ordinary -- --link 9mbit --heap-mb 1024 --owner-heap-mb 22000 --voter-heap-mb 22000

The offices were on 56 machines of four cores and 16 GB. Heaps, hubs and delays were as before. These processors had AVX-512, and no machine was lost by accident, so not all of the gain is ours.
Offices ran `46065827`. Hubs ran that with the search of `a7b619a0` and the limit on early waves below. Later changes have not run at this size. Loading took 5 to 9 minutes.

| | Between sites, MB | In all, MB | Hubs' CPU, s: all; the most | Offices' CPU, s | Ends of transfer, join and run |
|---|---|---|---|---|---|
| First run | 38,825 | 89,717 | 76,164; 11,787 | 71,649 | 26, 49 and 53 minutes |
| Calm | 515 | 1,141 | 11,603; 2,900 | 2,681 | 49, 451 and 485 s |
| Drifting words | 984 | 2,164 | 14,070; 2,947 | 4,245 | 81, 478 and 537 s |
| Faults | 575 | 1,129 | 11,737; 4,436 | 2,587 | About 680 and 720 s for the last two |

The first run's counters were read 4 minutes before it and 10 after it. It had 31.8 million candidates, and 2,361,546,730 pairs, nearly all in the two clusters.
A hub took up to 26 GB of memory and 20 GB of disk, and an office 1.8 and 5.6. The drifting day has 52.6 million changes, so each cost 18.7 bytes between sites, against the calm night's 17.2.
Its bytes include the witnesses of 124,697 single writes, of which two were refused at first. The faults struck 18 s into their night.

### What changed

- **No early waves in a large cell.** The last wave goes by anchors, which sort the old rows too. An earlier one saves it nothing, and may keep it waiting.
  So a cell of over 60 million signatures now joins once they are all in. We reasoned that this saves up to 9 minutes, and did not time it alone.
  Joining by blocks all through the transfer came to 70 minutes on paper, against 54.
- **No cell stalled,** under the new plan and the search of large piles by their own keys. Each joined in 17 to 23 minutes. Which of the two cured it is not known.

### Rooflines, and what is open

1. **The first run** kept both links full, and then the hubs' cores. The links need 26 minutes, and the hubs' CPU 20, so a join that overlapped the transfer could end in about 30.
   Hubs at a site shared its link unevenly, which let two cells begin after 12 and 14 minutes. The last still began after 26.
2. **One cell sets the night's time.** Cell 1 took 2,900 CPU seconds, and the others 1,100 to 1,450. Without it, the calm night would have taken about 270 s. Spread evenly, the hubs' CPU needs 180 s.
   Its hub joined another cell in 215 s and this one in 400, so the machine, which lost 4% to 17% to its neighbours, is the lesser cause.
   Its rows have 1.0 local ranks each, against 1.4 to 2.6 elsewhere. Its progress rests for about 35 s in each block, with all cores busy. We suspected a few hot keys, [wrongly](the-slowest-cell.md).
   The planner balances rows, and not work.
3. **A standby joins its two cells in turn.** The dead leader's cell went to the hub of cell 1, and waited there for six minutes, while the leader was back and idle.
   A cell was not handed back in the run that promoted it, lest a failing hub get it again. [That has changed](standbys.md#a-busy-standby). The hub that took the destroyed one's cell needed about 340 s for both, so the must would still have been missed.
4. **Publishing a night takes 26 to 37 s,** which alone is about the goal for faults.

### The checks

`verify --planted` found all 23,989,886 planted pairs of the first run, and all 24,737,751 of the last.
`audit --sample 10000` agreed with the last run. With 95% confidence, under 0.03% of all records have wrong partners, and under 1.46% of those with partners lack one.
It took 22 minutes of the offices' cores, and moved 889 MB. **The first run's audit was stopped after six minutes,** for lack of time, so that run has only the planted pairs' check.
