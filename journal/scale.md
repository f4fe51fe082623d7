# What a thousand nodes showed

The first run of 50 million records on 1,000 processes was exact and within its limits, but no faster than the alternative: 391 s
against 413 s, where the aim was half. This entry records where the time went, and what was and was not done about it.

## Where the time goes

| Step | Seconds | Bound by |
|---|---|---|
| Cutoffs, sample and order | 35 | CPU: the first code that 1,000 JVMs run |
| Indexing and census | 100 | CPU: about 60 microseconds a record, against about 10 with the optimising compiler |
| Push and headers | 80 | CPU |
| Sketches and names | 130 | CPU, and the owners' links |
| Verification, blocks, publication | 45 | The leader, in part |

The busiest link needs about 95 s for its 119 MB, so links alone would allow half the alternative's time. The 32 cores were the limit: the offices
that in life have a machine each share them here, and run without the optimising compiler so as to fit in memory.

## Tried

- A profile of an office under C1 was flat. The largest item, at a fifth, was finding a posting's header a byte at a time. Reading eight at once
  is in commit `8c80dcf`. The next run, which also had 50 nodes struck, used 2.1 hours of CPU instead of 2.5; the machine was quieter too, so
  that is not a clean comparison.
- The vectorised pair loop (see [owner state and the pair loop](owner-state-and-the-pair-loop.md)) took 19% to 29% off a first run of 10 million records, in each
  of three alternating rounds: 65, 55 and 87 s before, and 47, 44 and 62 s after. It did nothing for nights.

## The second attempt: 210 s

After [stems](stems.md), [faster lean offices](fast-without-the-optimiser.md) and [a primitive owner](a-nights-time.md), `703c82b` took 239 s. The disk was writing
over 1 GB a second: every round dirtied the owners' mapped rows, and the kernel wrote them out each time. With those changes kept in memory, and
other compiler options for owners, `2b79fac` took 210 s and 69 minutes of CPU. The two were not timed apart, nor repeated.

The alternative gained too, from the faster tokeniser and a quiet machine, and takes 381 s. So we are 1.8 times as fast, not twice. The last 45 s are mostly
the leader's link: shards' reports come in, judges' batches go out, and two copies of the result follow. We rejected two ways to close the gap:

- More shards would shorten the owners' links, but cost the bytes that keep us under half of the alternative's.
- Sending the result to one voter first would save 5 s, by moving the other copy out of the count.

## The third attempt: 200 s

Shards propose each match about five times: 340,000 proposals for 66,500 pairs at 5 million records. All of them crossed the leader's link twice.
Since `b4a0284` judges fetch them from the owners, and the leader's bytes fell from 47 to 37 MB. Lean offices also compile in the foreground (`0a7806f`), for a fifteenth less CPU.

We then sampled the machine's load and the owners' links every three seconds, in a run of 200 s (`e4952de`):

| Step | Seconds | Bound by |
|---|---|---|
| Cutoffs, handshakes, sample, order | 26 | CPU |
| Indexing and census | 42 | CPU |
| Headers | 18 | The owners' links; 30 cores idle |
| Push, laying out rows, first comparisons | 20 | CPU; the links idle |
| Sketches | 55 | The owners' links, for 47 s of it |
| Names, verification, ids | 25 | The leader's link for half |
| Publication | 14 | The leader's link, for two copies of 5.9 MB |

The third and fourth rows can overlap, if the guests come first in a request of their own (`8cc00c4`; without it, `b91c7b9`). From the census's end to the first sketches
then took 40 and 39 s instead of 44, on a machine that was a sixth slower in the unchanged steps. It costs 6 MB, or 0.35%, which puts the run on the line of half the alternative's bytes.
We kept it: at the registry's size hosts compute for far longer, and the request costs the same.

The same code took 211 and 200 s in two runs, so the machine's moods are as large as these gains. The target needs about 190 s. The final code took 213 s, in an hour when `xz` ran at two thirds of its earlier speed.
In alternation on a slower machine it took 248 and 240 s, against 279, 256 and 269 for `63bc880`, and 1% more bytes.

| Not built | Would save | Why not |
|---|---|---|
| Sixteen shards instead of 13 | About 13 s | About 1% more bytes, and a night of over 0.2% |
| Voters pass halves of the result to each other | 3 s | A second way of copying, in the code that makes results durable |
| Judges get their tasks before blocks are gathered | 2.5 s | The leader cannot tell when a task has arrived |
| Power sums sized to the candidate | 0.04% of the data | Another round |

Sixteen owners instead of 24, so that eight more offices run lean, saved 5 minutes of CPU in one run, and no time that we could see.

## Fewer, larger shards at the registry's size

With 64 million postings a shard, the registry would have 600 shards, and their 360,000 conversations would cost as much each night as the changes themselves.
Past 100, shards now grow to 256 million postings first, which gives 150. One such shard, from 15 million records in four offices, fitted a 2 GB heap.

An owner used to start one shard for each 384 MB of heap, whatever its size. It now counts a large shard as several.

## Single writes during a run

We expected that keeping the owners' rows from being written out would also cure slow writes. It did not. With twelve offices of 4 million records on one disk,
the slowest 1% took 164 ms on a shared machine and 213 ms on a quiet one, against a target of 20. With three offices and all files in memory it was 15 ms,
so we suspected the disk. [That was the cause](writes-during-a-run.md), for the most part.

## Wrong guesses

- We had the kernel supply the rows' memory while hosts worked, since first touches had cost each owner 4 s. Among a thousand busy processes that thread hardly ran,
  and finished last. It now starts with the guests' request.
- We planned shards by bytes alone. With 5,000 records an office that gives two shards for 1,000 offices, and their two links set the time: 154 s
  for 5 million records. The plan does not know the links' rates.
- We took 128 buckets to be plenty. They are for 70 tokens. From about 250, unrelated records survive the whole ladder, look like a crowd, and are
  shipped into blocks. `qgram:3` on land records moves 173%. The cure was [a sketch that grows with the record](long-records.md).
- Sorting an office's shards on all cores looked harmless. With 32 cores it put every posting on the heap twice, and offices of 10 and 13 million records
  ran out of 2 GB. The sort now takes a quarter of the heap at most.
- We let a run begin only when every office has given its cutoff. An office that is away from the start therefore holds up all the others'
  work. The others now get a head start: they agree the order and index their records. We weighed filtering without the late office too, and joining it in a second
  pass, as a night joins a new one. That cannot work at night, when its old postings must give more bits, and on a first run its records would cost twice the bytes.
- A guard against reused run numbers compared the order's digest a second time, and called a mismatch lost state. With the first check cut out,
  the run was planned again for ever. The test that cuts that check out caught it. We first blamed the test, twice, and were wrong both times.
