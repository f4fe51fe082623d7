# Checks of unsaved records

**Problem.** To learn whether a draft has a duplicate, a clerk had to save it and have the whole cluster run. Owners hold every signature, but have no index, and a cell belongs to a thread that joins for minutes. Offices know no owners, and need not reach each other.

## Who is whole

An owner's batches cannot show that it has an office's signatures of a run: an office with no writes sends none, and nor does one that an amendment leaves alone. A new leader may also amend a run that some have signed.
So an assignment now names the order of each run that an office has signed. An owner at rest notes in its manifest the runs for which it has that office's chain, and a later batch of such a run strikes the note.
A holder counts an office only for the very run and order of the probe, and the asker names all others. So a stale standby, an erasure and a rebuilt cell need no case of their own.

| Option | Why not |
|---|---|
| Log each office's chain hashes with the result | 5 KB for each cell, rule and run in the registry, also where nobody checks |
| Send the layout with `PrepareRequest` | An office without writes gets none, and none says whether the run was published. The office asks a voter instead, when a holder tells of a newer run |
| Send the record to a hub, which does all | Its text would leave the office at every check, and take twice the goal's bytes |
| Send the hashes with the signature | 560 bytes more, though few drafts have a false candidate. The holder calls back for them |
| Ask every office | 160 KB a check |

## The index

[Segments](segments.md#an-index-for-single-look-ups) planned a third file beside each segment, and readers that pin checkpoints. We built a copy instead: blocks of two million rows, mapped from files without a name.

- A search tests some 29,000 rows, each of which would cost a chunk of 256 in a segment. So the rows had to be copied anyway.
- A slice has thousands of small segments, whose tiles would be too mixed to filter.
- A copy lets a run compact and prune as before. Chunks are known by their content, so an update copies only new ones.
- Nothing is stored, so nothing can be stale or damaged, or outlast an erasure. The price is 1.6 µs of CPU a row after each start and erasure, and 72 bytes a row instead of 36.

| Search of real `national` signatures, on one thread of a busy machine, scaled to 50 million | Rows tested | ms of CPU |
|---|---|---|
| A plan for 3 million records, and one bound for each tile (`f820bd4af`) | 124,000 | 56 to 64 |
| The tile also knows its rows' fewest columns up to each column | 40,000 | 41 |
| The rows that pass are fetched together | 40,000 | 30 |
| A plan for 50 million | 29,000 | 24 to 28 |
| The same under a node's compiler options | 29,000 | 32 to 48 |
| With vectors | 29,000 | 27 to 35 |
| With strips four times as long. Not kept | 29,000 | 26 to 30 |

**Roofline.** A search reads about 17 bits a row, which is 100 MB, or 10 ms at 10 GB/s. That alone is the whole goal of 100 checks a second and core. Hardly a tile can be given up early, since one of its 512 rows nearly always has a chance.
Twice the columns should spare most tests, which are a third of the time, for 32 more bytes a row. Only an index by keys of two ranks would read much less, at 680 bytes a row. Neither was built.

## Wrong guesses

- We tuned the search in a plain JVM. A node compiles without uncommon traps, which made the same loops half as slow again. The first trial at 50 million records then gave 19 checks for each second of the hubs' CPU.
- In that trial the slowest 1% of checks took 21 s in one night and 4.5 s in the next. The day's writes had been loaded just before, and an office signed them on one thread at its next check, on a machine that the run kept busy. We take that for the cause, but did not trace it.
  They are now signed on eight, and the benchmark times that wait apart from the night.
- We let holders alone tell of newer runs. A head that had lost its cell while away would have kept offices on an old run, so holders now ask a voter, at most every 5 s.

## After the tuning

One trial each at 50 million records, with the same command and seed, but not in turn or on the same machine. So the small gains may be noise.

| | `11c8b72d6` | `545abbbb2` | Must |
|---|---|---|---|
| Checks for each second of the hubs' CPU | 19 | 21 cold, 22 warm, 20 at the peak | 20 |
| A night with checks, against one without | 1.36 | 1.20 | 1.5 |
| The slowest 1% by day | 159 ms | 158 ms; 269 ms cold | 1 s |
| The slowest 1% in a night | 21, 4.5 s | **3.4, 3.8, 3.4 s** | 1 s |
| The first checks after the day's load | Part of the night | 2.6, 1.8, 2.2 s | |

The nights still miss the must, although the day's writes were signed beforehand. So signing was not the only cause. The wait while the index takes the night in is the likeliest other, but was not traced.

## Open

- A run with a new plan deletes the old signatures, so answers name the cell until it has a result.
- The first check after a run waits while the index takes the night in, and all wait while a segment that was compacted is copied again. It could be built ahead.
- A search's hits are bounded, but the index's quarter of a byte of heap a row is not counted in `OwnerHeap`.
