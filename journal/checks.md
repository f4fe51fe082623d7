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

## Benchmark: checks

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

50 million `national` records in 60 offices, and one cell sliced over three hubs, all on one idle AMD EPYC of 32 cores. Round trips take 40 ms. Most [checks](../docs/checks.md) come from a few busy offices, and about a tenth have a partner.

    W="--records 50000000 --offices 60 --profile national --seed 8204 --days 7"
    ./nearjoin cluster up c --offices 60 --hubs 3 --link 10mbit/20ms --head-link 100mbit --heap-mb 640 --owner-heap-mb 12000
    ./nearjoin feed --cluster c $W && ./nearjoin run --cluster c && ./nearjoin bench-checks --cluster c $W --peak 400

| | One trial, at 545abbbb2 | Must | Goal |
|---|---|---|---|
| Median and slowest 1%, at 100 checks a second | 59 and 158 ms | 1 s | 250 ms |
| The slowest 1% during three nights | **3.4, 3.8 and 3.4 s** | **1 s** | **250 ms** |
| The slowest office's first check after a day's writes were loaded at once | 2.6, 1.8 and 2.2 s | | |
| Mean bytes between sites for a check without a partner, with TCP/IP headers | 329 | 2 KB | 400 |
| Checks for each second of the hubs' CPU | 22; 20 at 400 checks a second | 20 | **100** |
| A night with checks; without | 21.8, 21.8, 21.3 s; 19.0, 17.3, 18.0 s: 1.20 times | 1.5 times | **1.1 times** |
| The first check, which builds the index | 5.2 s, and 76 s of CPU | | |

All 7,061 answers that were put to the oracle equalled its own. **Checks during a night miss the must**, though their median is 0.1 s.

CPU and index grow with the signatures in the record's cell, and bytes do not. So 2.4 billion records in one cell would take 2.5 s of CPU a check, and in eight cells about 0.4 s, or 40 cores for 100 checks a second.
Their index would take 170 GB of the hubs' memory, and 65 minutes of CPU to build. These are projections.

## Why checks are slow during a night

We timed each step of a check on every node, at 50 million records (seed 9814, three sliced hubs, 32 idle cores). There are two causes, and **neither is fixed**.

1. **The index copies far more than the night.** A night adds about 0.6 million rows, but afterwards one hub copied 1.0 to 4.8 million, while every check waited. A full block is built on one thread, so five of six nights stalled for 2.6 to 2.8 s.
   The head's own update adds 0.4 to 0.7 s, and each waiting check then deals the segments anew, in up to 0.6 s. The extra rows are probably segments that a merge has renumbered, and so dealt to another hub; that was not shown.
2. **Searches queue behind the join.** Before any update, probes took up to 2.8 and 3.7 s in two of those nights. With 11 million records on five shared cores this was the only large cause, and updates took under 0.4 s.

We tried four threads a core for searches, in the commit "Give checks four threads a core", which the next one removes. Nights took the two in turn.

| The slowest 1% of a night, s | One thread a core | Four |
|---|---|---|
| 11 million, five shared cores | 2.5, 2.4, 2.9 | 0.6, 1.1, 0.8 |
| 50 million, 32 cores | 3.2, 3.4, 2.2 | 3.6, 3.7, 3.7 |

The small trial had misled us about the large one. Meeting the must needs the next index built beside the present one before the run is published, and a join that yields to searches. These answers were whole, but were not put to the oracle.

## Building the next index ahead

The commit "Index a cell's next commit beside the one that checks use" lets the head and its hubs index later commits while checks go on, and switches once all have them. We tried it alone, and with the four threads. **Neither is kept:** "Take out the second index and the four threads a core" removes both.

One cluster had 16 million `national` records (seed 7741), 20 offices and three sliced hubs, on eight cores of a busy machine. For each trial the hubs were restarted with the next of the four programs in turn, and played a night without checks and one with 60 a second. The offices kept the old program.

    ./nearjoin bench-checks --cluster c --records 16000000 --offices 20 --profile national --seed 7741 --days 3 --rate 60 --peak 100 --for 10s  # then --days 5, 7, ...

| Three trials each | The slowest 1% of the night, s | Median, ms | Checks for each second of the hubs' CPU, by day |
|---|---|---|---|
| As before (`6af10645`) | 1.4, 0.9, **53** | 224, 85, 15,100 | 32, 37, **17** |
| The index built ahead | 1.4, 2.0, **40** | 146, 137, 8,300 | 32, 38, **17** |
| Four threads a core | 0.8, 0.7, 1.7 | 103, 120, 114 | 29, 39, 40 |
| Both | **Refused**, 0.8, 1.0 | -, 135, 114 | **14**, 38, 36 |

In the refused trial, an office reached its limit of 64 calls. In the others every answer was whole, but they were not put to the oracle, which takes over ten minutes of CPU a trial.

- **The index gains nothing by itself here, and adds nothing to the threads.** The stall that it removes was only seen at 50 million records, and no idle machine was free for that size. So it is unproven, not refuted. It would also build during the join, with heap that nothing reserves.
- The threads gained in two of three trials, as at 11 million. But at 50 million they had gained nothing, so these figures do not decide it.
- **In three of twelve starts, checks cost the hubs twice the CPU, already by day, and with three of the four programs.** Those are the three nights that collapsed: checks came faster than they were answered. We did not find the cause. It may be how the search was compiled in those starts, or other work on the machine.

The benchmark now also puts a night's answers to the oracle. In one more trial of the old program, at 30 checks a second, all 1,387 answers equalled its own. Of those, 948 were given during the night, whose slowest 1% took 1.2 s.

The next trial should have 50 million records and an idle machine, and compare both changes together with neither.
