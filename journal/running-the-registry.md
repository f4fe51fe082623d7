# Running the whole registry

The [rehearsal](rehearsing-the-registry.md) has the question. **The first attempt did not answer it:** five of eight cells finished, and three were given up after 93 minutes. The same machines then ran 700 million of the records to the end.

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
6. **After two failed first runs, one write makes an office sign and send everything again.** `Lineage.mayHaveMissedAPublishedRun` cannot know that no run was ever published. The leader knows, and should say so. Open.
7. **Retiring 112 offices took 80 s,** and 88 more over 200 s, with many of them down. Each change sent every member the whole roster. Only changes travel now, which has not been timed there.
8. **Progress misleads.** Receiving counts offices and not bytes, and an owner that is busy names retired offices as awaited. Open.
9. **Redrawn signatures flatter the join.** They had led us to expect no cell to differ from another.

**Our mistakes.** We did not learn the real plan, or look at its cells, before the machines were running. That takes eight seconds on one machine, and would have shown 1 and 2. And we restarted owners in the middle of waves, which cost more than the fixes gained.

## At 700 million

395 offices were left. [The benchmarks](../docs/benchmarks.md#with-hubs) have the figures. In the first night, the starved hub fell silent and its cell moved. Its standby's copy was far behind, so 69 million signatures were sent again. In the second, a fifth machine was lost, and the run rightly waited for its offices. So no night was calm.

## One cell of more than 2³¹ rows

Eight more hubs took the nights in [the benchmarks](../docs/benchmarks.md#one-cell-on-several-hubs). A hub's seconds for each billion rows held fit 345 + 90 for each million new ones. That is a line through two sizes, so it has not been tested.
For 13 billion rows and 30 million new ones it gives 39,500 s, or 22 hubs for 30 minutes.
