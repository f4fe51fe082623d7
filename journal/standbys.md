# Standbys

**Problem.** A lost hub took its cells along. The run waited 30 to 300 s beyond the transport's patience, and the offices then sent [23 nights' bytes](hubs.md#measured).

## What was built

**A standby mirrors the files that the head has committed.** They only grow, under one manifest. So the head offers their lengths and hashes, sends the tails that are lacking, and last the manifest, which the standby writes only when its disk has all the rest.
A promoted standby is then an owner that has restarted with a slightly old disk, which the protocol already survives. No answer rests on the copy's age or on the epoch: an owner reports only on chains with the leader's hashes.

| Option | Bytes a row, on the wire and on disk | Why not, or when |
|---|---|---|
| The standby keeps the coded batches, and decodes them when promoted. Not built | 11.6 and 11.6 | Decoding 340 million rows takes 10 minutes of CPU. Crowds are asked for again, dead rows stay, and a second standby needs the batches kept on the head too |
| It decodes each batch as it comes. Not built | 11.6 and 25 | Likewise for crowds. A move or a later copy needs a second mechanism, for files |
| Files as they are | 23.7 and 25 | Packing is nearly free |
| Files, packed with zstd | 16.1 and 25, at 0.44 µs | **Within a site, when over 8 MB are lacking** |
| Files, with their rows coded again as batches | 14.0 and 25, at 3.0 µs and 1.9 to decode | **Otherwise.** Two of the bytes restore the rows' order |

Those are 1.06 million `national` rows. A `tabular` cell takes 26.6 bytes of disk a record. `df621d36` always coded: a head destroyed 24 s into a first run then cost 1.35 times the bytes between sites, and 1.20 with packing, once each.

- **Offices keep their batches for one more published run,** so a run need not wait for the copy. An office answers no question about a chain that is behind the base, since it has dropped the dead places' names.
- **The leader asks each hub every 2 s** what it holds. That finds a silent machine in 6 s, where the transport takes 30. A wrong promotion costs only the work since the last copy, so the wait is short.
- **A head whose files are lost, damaged or older than the standby's fails,** and does not begin again. Otherwise a hub that returned with an empty disk would cause the resend, and then mirror its empty folder over the good one.
  Likewise a file that differs is replaced only once the head is at rest, since by then a night has read all its rows.
- **Erasure** treats a copy as a cell, and ends its ticket. A head gets no new ticket while it owes an erasure, or while one that began since the last run is open.
- **Disk.** Reserving room for a cell's compaction would leave none for copies, so copies are deleted when the disk runs low. A standby has no inbox.
- **Placing.** All heads look equally far along a ring of their site's hubs. A plain choice of the emptiest hub can leave the last head with only itself empty.

## A second site

On 1 million `national` records, a night moved 203 KB between sites, and 404 KB with a remote copy. The resend that it saves is 12.9 MB, and making it costs about that again.
So it pays only if whole sites are lost every two months, and it is off by default.

## Measured

[The figures](standbys.md#benchmark-losing-and-adding-a-hub) are from a machine with a load of 60 to 130 on 32 cores, without pinned cores. A silent head's floor is 3 s for the byte count, 6 s of waiting, and the work done again.

## Between the fetch and the copy

A head that was destroyed after it had fetched a night's batches, and before they were copied, cost them twice: 1.88 times the bytes, against a must of 1.5.

| Option | Worst strike | Verdict |
|---|---|---|
| The head passes each page on as it arrives | | A shorter window, but all pages are still under way at once. Not built |
| The standby fetches for the head | | Losing the standby then has the same window. Not built |
| A third of the night at a time, by whole offices | 1.70 | **A wrong guess:** one office had 76% of that night, in one batch |
| **The same, and such an office cuts its night into thirds** | 1.33 | Chosen |
| Tenths, for the goal of 1.1 | | Ten commits and round trips on every night, and smaller batches code worse. Not built |

The leader tells the head each office's number of writes, which the cutoffs give. An office counts until a standby has its first page. A standby that is late by 2 s, and twice the page's time, is passed over.
An office does not know the others' nights, so it cuts at a third of its own or of a usual whole night, whichever is more. At the registry's size no office reaches that.
On 1.5 million records a calm night moves 1.0% more between sites, which a cluster without hubs pays too. Two such nights took 5.9 and 5.3 s, against 4.5 and 4.3, on a busy machine.

The bound does not cover a first run, records that an amendment has signed again, or a night so small that its busiest office is not cut.

## Copies and the tenth

With 200,000 records, as a share of the data:

| Records | First run, before | After | A night's copies, before | After |
|---|---|---|---|---|
| `storm` | 4.3% | 4.3% | 94 KB | 49 KB |
| `clusters` | 8.1% | 6.4% | 743 KB | 190 KB |
| `owners` | **11.2%** | 6.5% | | |
| Nothing but near-copies | **10.4%** | 7.3% | | |

- **A limit for each run.** A first run's copy gets what the cost model leaves of the tenth, from 1% to 4.5%. The model does not foresee near-copies, whose tokens and results cost about as much as their later signatures, so those count twice.
  The rest goes in later runs, and is counted there. The price is a day or more in which the head's loss costs a resend. Five voters, and slices with many near-copies, were not measured.
- **Manifests as patches.** A cell with many near-copies has a manifest of megabytes, which was sent whole with each commit. It is now compressed with the one before as the dictionary. That alone is the nights' gain.
- **Rows' order as steps.** We expected a recoded batch to keep nearly its order, and the two bytes a row to vanish. The copies of `owners` and `tabular` did not shrink at all. It is in `296c160ad`, and was removed.

## A busy standby

In [the registry's night with faults](running-the-registry.md#rooflines-and-what-is-open), a cell waited six minutes at a standby that was joining its own, while its head was back and idle. A hub joins its cells in turn, so the promotion had gained nothing.

Now a lost head gets up to five minutes while its standby is busy, and a cell that awaits its turn may go back once (`e4fe2647`). The price is a later promotion if the head is gone for good.
Tests show both, and `AWAY=15 scripts/bench-failover` stages the case. **We have no figure for the gain.**

The first version counted the five minutes from the hub's last report. So a hub that reported, but took no work, was awaited for as long as the standby stayed busy. A reader found that, and `bb765537` counts the cell's failed calls too.
The five minutes broke a promise, and are [now 55 seconds](bugs/2360.md).

## Wrong guesses

- We took a paused head for harmless. But two runs later its old request made each office give up its chain, as it does for an owner that has lost batches. A request now carries its base run. The test failed before that.
- We expected a standby that is one run behind to be sent at most that night's writes. It once got 48 for 30. At `df621d36` that recurs whenever the missed night is the one whose amendment moves 11 words: 27 changed records, and 21 signed again. On seven other nights it got exactly the changed records, which the test now demands.
- We chose the batch code expecting it to halve the bytes, and measured zstd only afterwards.
- The leader's view of who had answered changed with the clock between two questions of one decision. It is now read once a round.

## Limits

- Only runs choose standbys. A run that ends within the wait leaves a lost standby for the next to replace.
- A cell is not divided, so the hub that takes over joins two in turn.
- A compacted segment is sent whole, and so is a manifest that exceeds 1/128 of the heap.
- A look-up must use only cells that have a worker. A standby deletes files that the head does not list, such as indexes.

## Benchmark: losing and adding a hub

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

    STRIKE_AT=3 scripts/bench-failover DIR tabular 1500000

Five hubs at one site and eight offices, with one cell and the deployed timeouts *(busy)*. A calm night took 4 to 12 s, and moved 310 KB between sites and 680 KB in all. Each series that ran to its end agreed with the oracle.
The must is 2 minutes more and 1.5 times the bytes, and the goal 15 s more and 1.1 times.

| The night | Time | Bytes between sites, as a multiple | |
|---|---|---|---|
| The head was destroyed before it | 17, 18 s | 1.02, 1.02 | |
| The head is destroyed just as it saves a part of it: `STRIKES="1 2 3 4"` | 21, 25, 47, 20 s | **1.33**, 1.27, 1.09, 1.14 | Goal missed: that part is sent again |
| The standby, which votes, was destroyed | 12, 17 s | 1.03, 1.02 | |
| Another voter was | 14 s | 1.03 | |
| A hub that is both leader and head is, during it | **44 s** | 1.09 | Goal missed: an election comes first |
| A hub is added | 8 s | 1.05 | No office sends more than its changes |
| The head is marked unfit, and its cell moves | 8 s | 1.09 | |

The first run moved 2.4% of the data between sites, and 5.3% in all. With `FIRST_STRIKE_AT=24` its head is destroyed: it then took 67 s against 36, and moved 2.9% and 8.1%.

Copies weigh most where records are short or alike. These are shares of the data, for 200,000 records in four offices on four hubs, one run each:

| Records | Between sites | In all | In all, on the next night |
|---|---|---|---|
| `storm` | 1.8% | 4.3% | 0.08% |
| `mixed` | 2.1% | 4.9% | 0.10% |
| `clusters` | 2.2% | 6.4% | 1.8%, with the rest of the copy |
| `owners`, of 84 bytes, by words | 4.2% | 6.5% | 4.6%, likewise |
| 400 of Madison's parcels, each 500 times with two fields redrawn | 2.6% | 7.3% | 2.3%, likewise |

## Copies under many rules (3207)

With nine rules, `status --check` failed until the third further run, and blamed a tenth of the data after runs of 2.2% and 0.04%. Each rule's copies had a ninth of the limit, also on nights that moved next to nothing.
The rules now divide the limit only in a first run. What is left of a copy is less than that run moved, so a night can take it. `RemoteCopyShareTest.underManyRulesTheNextRunFinishesTheCopies` has it.
