# Segments, and an owner's heap

**Problem.** A cell was one file with `int` row numbers, so it ended at 2^31 rows, below the registry's 2.4 billion. Its index, its flags and all that a join found were on the heap, so an owner's memory
grew with its rows, and [a small one exited](bugs/452.md). And nothing smaller than the whole cell could be moved to another machine.

## What was built

**Segments are for the disk, and passes for the heap.** The two are independent, which is the main decision.

- A `Segment` is the old pair of files, with at most 2^22 rows or 2^15 chunks. A full one is sealed: only its flags change, in its log. No row has a number outside its segment. Ids are the only names that cross it.
- Its index is loaded when needed, into a cache of an eighth of the spare heap. What always stays is a range of ids for each office in it, by which look-ups pass most segments by.
- A join copies the chunk lists of the rows that it wants into a `RowView`, numbered from 0, and the search runs on that as before. So its blocks are as large as memory, and span many segments.
- `Passes` halves a join until a view fits, in 2^30 rows and in a sixth of the search's memory. If a pass finds more pairs than fit a quarter, it is dropped and halved too. An ample heap has one pass.
  It counts the pairs of rows that the views really held, and fails the join unless they are all that were owed.
- "Awaits its office's answer" is a third flag of a row, in place of a list in the manifest.
- Pages of batches go to an `Inbox` on disk, as they came.

Passes change no answer. A row becomes crowded by its pairs in one pass, as it did by those in one wave, and a pair is passed over only if both ends are crowded. More passes can only cost bytes, where a cluster is verified by the pair.

| Option | Why not |
|---|---|
| Join segment against segment | The search costs about 7 µs a row for each block that the row meets, before any pair. 400 million rows would be 96 segments, and each would meet 48. Not built |
| Segments of 2^26 rows, to make that cheaper | One index would take over 100 MB, and 100 million rows would give four machines two segments to share |
| `long` row numbers throughout | Memory would still grow with the rows, and every row of a block would be 4 bytes longer |
| Spill a full pass's pairs to disk and go on | The search finds a pair several times, so it would be verified and counted several times |
| Crowd more rows when the pairs do not fit | After the last step they become blocks, at 800 bytes of the leader's heap each |
| Put deaths, blocks' members and coded findings on disk too | The leader holds each of them at a greater cost, so the owner is seldom the limit. They are counted, and refused by name |
| Sync each page of the inbox | Three syncs for each office and night. A page is covered by the next commit, a second later unless a join is under way |
| Keep a cell of 0.5.0 as one large segment | Its index would never fit a small heap. It is copied once, at its first opening, which needs the disk for both |

**A rebuilt cell** does not join two rows that the base run had. `CellState.firstRunOf` already dropped every such pair, as that run has it, so only the crowds that those pairs made are new. A pair with an open end is still
found or has two crowded ends, whatever is crowded besides. The trap is the old row that comes late, from an office that was away: it must meet the open rows that were joined before it came.
So a join with any such row takes all open rows for new. Step 0 gives out no pairs, only crowded rows, so meeting twice does no harm.

## Measured

`OwnerJoinBenchmark` on 20 million signed `tabular` records, which are five segments, on 16 cores of an idle AMD EPYC, in turn with 0.5.0. Both crowded as many rows. It gives the join the search's usual memory, and so one pass.

| µs of CPU for each row held, in a new JVM | 0.5.0 | Segments |
|---|---|---|
| First join, 24 GB | 31.5, 32.3, 30.3 | 27.1, 27.4, 29.5 |
| Night, 24 GB | 6.3, 6.4, 8.3 | 7.0, 6.0, 6.5 |
| Night, 1 GB | 7.0, 7.7, 7.7 | 8.4, 7.9, 9.5 |
| The same, six more runs on a quieter host | 6.5 to 6.8 | 6.3 to 7.0 |

The third row looked like a cost, and the fourth did not bear it out. We know no reason for the first row's gain, and take it for the host's noise too.

- **Past 2^31.** A table of 2.2 billion rows of one rank each, in 525 segments and 6.6 GB, had a checkpoint of 9 KB and summaries of 0.6 MB. In a heap of 128 MB, 23 new rows met all of them in 159 s, and crowded exactly their 23 planted partners.
  That was the table alone. No whole cluster has been run at that size.
- **A small owner.** With 128 MB it joined 4 million `national` records in 268 and 310 s, on a machine with a load of 70 to 140, and moved 1.9% of the data. It did not exit.
  Nor did one that took 2.4 million records from 40 offices over fast links. Killed three times, it finished with 15 bytes of signatures a record.
- **An upgrade.** An owner of 0.5.0 was killed among the crowds of a `storm` of 600,000 records, and started as this release. It finished the run from its files. Three nights later its cell was deleted, and it was started with 44 MB: it named the heap that it lacked,
  and then rebuilt the cell with 128 MB. The 310 million pairs were the oracle's.

## Wrong guesses

- We took the exits for a failure to bound the intake. The dump showed the search, at five thirds of what it was given: buffers are lent in powers of two, and each thread copies two tiles.
- The resent bytes were not lost commits. They were the pages that fetching threads held while they waited for room, one for each office. Those offices also counted as silent, which began the join early.
- A first test scattered 2 million ids into chunks of 8 rows, in a heap of 28 MB. It did not run out, but had not ended after nine minutes: passes grow with the square of the index. Bounded memory is not bounded time.

## The layout for what follows

None of this is built. Figures are arithmetic.

### Slices

[They were built otherwise](slices.md), as was the count below.

Only step 0 is sliced. Its crowd limit is 1, so a slice returns only crowded rows, and those of all slices are simply united. A slice is a `SignatureTable` with an `Inbox`, and no `Sources`.

- **The head** keeps the chains, deaths, later steps and verification. Its own step-0 table holds only the crowded rows, which slices return with their signatures. It adds one that it lacks, and marks it awaited. `QuestionRound` then works unchanged.
- **Rows are placed by batch,** in *groups*. A group is one `Segments` on each of its hubs. The head passes on a batch as it came, with its first id and its run. It needs only the batch's count, so put that in `Batch`, or let the first hub report it.
- **Any two groups must share a hub,** which joins them in a first run. That takes two copies on 3 hubs, three on 4 to 7 (on 7, the lines of the Fano plane), and four on 13. On 4 hubs each holds three quarters of the rows and does a quarter of the pairs.
  The 7 µs a row fall only by a quarter, so expect about 2.5 times at 100 million rows.
- **At night** the new batches go to every hub, which is 1.25% of the rows. Each joins them against the segments for which it is *first*, and one joins them with each other. Hubs outside their group then drop them.
- `Passes.run` takes any `RowRange`s, of any tables. A slice's task is such a pair of lists, and `within` says whether the held rows meet each other.
- **A new hub** takes sealed segments as files, cut at their checkpoints. Give segments' numbers a prefix for the group, so that they stay unique.

### The count that proves a join

The head's manifest lists each segment with its hubs, its live rows and a digest of its content. For a wave it records the new rows' count and digest, and one task for each segment. A slice's answer quotes the head's epoch, the wave,
the digests, and the pairs of rows that its views held, which `Passes` counts today. The head marks the wave joined only in the commit that has the crowded rows of exactly one answer for each task, and whose counts add up to
`new × old + new × (new - 1) / 2`. A dropped slice leaves a task open, a doubled one meets a closed task, and a stale one quotes another digest or count.

`Checkpoint.logDigest` will not do as that digest. It covers the log's frames, which end wherever a copy happened to flush. Sum a hash of each live row's id in `SegmentSummary`, which also survives compaction.

### A second copy

[Standbys](standbys.md) has what was built of this plan.

- **Of a segment:** keep two of its group's copies after the first join. Both get every batch and death anyway. Let the head order compactions, so that both number their segments alike; today `Segments.checkpoint` decides by itself.
  A lost copy is made again from the other's files, up to the head's checkpoint.
- **Of the head:** every file is append-only or named by its hash, under one manifest. Ship the tails and new blobs, and then the manifest. Blobs and the manifest are small, and later steps hold a few percent of the rows.
  The standby's node stamp differs, so it must write the manifest itself. It also needs the inbox's pages, or offices must keep their batches for one more run.
- **Going back:** a slice reopens at the checkpoint in the new head's manifest. That works as long as it prunes only when the head says that both of its copies have a later one.

### An index for single look-ups

Give each sealed segment a third file, made on the first look-up and named by the segment's number, which is never used again once a manifest has held it. It maps to rows, and the `live` flags and `Chunk.idOf` do the rest, so deaths do not touch it.
Scan the open segment, or index it up to a row and scan the rest. `SegmentFiles.deleteAllBut` must sweep the file with its segment, so that erasure reaches it.
A reader opens a `Segments` of its own at the last checkpoint, with its own cache and a copy of `Sources` to tell who is alive in a run. `prune` must then keep the checkpoints that readers hold. Count its heap in an `OwnerHeap.Share`.

### Signing again under an amended order

A record that is signed again dies at its place and is born at a new one, under the same name. Segments need no change: later steps drop the dead id, and the new row is joined as any other. Two things need care:

- Both rows of a pair must be under one order. So join only when every chain has reached the amendment, or leave the rows of offices that have not out of both sides. A `RowRange` takes any selection.
- If such rows are to count as settled, so that their old pairs are not verified again, the settled places of an office are no longer its first ones. `Segment.rowsFrom` must then test every row, and `Source` keep ranges.

### A faster night

A night decodes every old row and sorts it by size and by key, and a sealed segment never changes. So a side file can hold it in the search's own order, with entries that carry their ranks, made when it is sealed and swept like the look-up index.
The place to choose is `TableJoin.pair`, which gets a view and returns crowded rows. Dead rows can stay in the file, if hits are tested against `live`. Keys of more ranks for large cells belong below `BlockJoin`, and need nothing from segments.
