# Publishing as a stream

## The problem

A leader held about 290 bytes of heap for each new pair: findings as arrays, ids as they were coded, the same ids in a table, several `int`s for each record, and every part of the update.
It then built and coded one segment at a time, and so did each voter after it. 30 million pairs took 297 s in 8 GB. 2.5 million pairs with random ids of 240 bytes had [not ended after 44 minutes](leads-bounds.md).
The figures are in [the benchmarks](results-in-segments.md#benchmark-results-at-the-registrys-size).

## What must be on the heap

Parts may share no cluster, so some step needs a union-find over all records. That needs only numbers. Ids, kinds and digests are needed one part at a time.

| Option | Verdict |
|---|---|
| An external sort and external connected components | Constant heap, but several passes and a second implementation of the cut. Not built |
| Write each office's records to a file for each part | A second copy on the disk, and ids' lengths must be known before the cut. Not built |
| Read every page again for each part | Quadratic: 33 passes over 1.4 GB at 30 million pairs. Not built |
| **Mapped scratch files, and tables that only point into them** | The cut, the merge and the segments' bytes stay as they were, so `FormerLayoutTest` still holds |

Scratch files have no name, so a crash or an erasure has none to clear away. The first sixteenth of the heap's worth never reaches the disk, which covers a night. If the disk refuses a file, it stays on the heap and is counted.
A lone pair holds about 27 bytes while parts are built, and is admitted at 64. With 30 million pairs in 2 GB, full collections left 1.2 to 1.5 GB, with up to four parts under way.

## What each change gained

`FirstRunBenchmark` with 30 million pairs, 2 GB and 8 cores of a busy machine, once each. CPU includes the offices' coding of the ids.

| | CPU until the delta | In all | Wall |
|---|---|---|---|
| Scratch files, and two parts at once | 282 s | 712 s | 193 s, at a load of 85 |
| Offices send random UUIDs as raw bits; `Unmet` as words of bits; a part waits for room only while its segment is built | 107 s | 489 s | 87 s |
| The update with digests, and with raw UUIDs | 121 s | 439 s | 87 s |

By the profiles, raw UUIDs took the offices' ids from 186 to 34 s, and the update's from 121 to 29 s. `Unmet` took the choice of partners from 56 to 33 s.
The benchmark's voter had been at cluster version 1, and so wrote no digests. It is now at this release's, which is more work, so at 5 million pairs the CPU is the same as that of 0.5.0, and the time is half.

**Random ids.** Mixing costs about 75 ns a bit, and gains nothing on a hash. The writer now looks for a run of 32 or more letters of one alphabet that is unlike the id before and the partner's, has as many different letters as chance would give, and is not among the recent ones.
It codes those as equally likely. A wrong choice costs bytes and nothing else. Hexadecimal ids of 240 bytes take under 120.3 bytes, and a UUID of version 4 takes 15.3 where it took 16.
A trial of both codes on a sample was not built: a part has too few ids from each of 600 offices to repay one. Long random ids of other shapes, such as several UUIDs in a row, still go bit by bit.

**After another run from nothing,** each record was looked for in each segment of the night before, twice. Records that kept their sequence numbers are now found by a merge. That, and coding several pages of findings at once, were not timed by themselves.

## Until the voters have it

We had timed the leader alone, at 81 to 92 s. But a run is published only once a majority has it, and the others began when the leader had ended: 150, 154 and 160 s on three processes.
Half of the leader's CPU for the result went into coding the update, and five sixths of another voter's into decoding it.

| Option | Verdict |
|---|---|
| The leader pushes each part, and voters keep a half-built result between calls | State that something must clean up, and that the sweeper must know. Not built |
| **Voters follow a list of steps that grows,** in one call and one turn | Chosen. The old request to hold the result still follows, and does what is left, so no answer rests on the list |
| Plain codes for versions and pairs | About 4% more bytes with UUIDs, by estimate, and more with short ids, whose own code stays slow. Not built |
| **Voters copy the finished files** | Chosen within a site, for a run from nothing, if all copies are under a hundredth of the data. The registry's would be 0.3%, against 0.2% for updates |
| Smaller segments, so that several are built at once in 2 GB | Every night would search more segments. Not built |
| **A segment's sections are written side by side** | Chosen. The bytes are the same |

Together these took it to 53, 57 and 59 s, in turn with the old code on an idle machine, and the three voters' CPU from 913 to 341 s. The digest was the same.
Without copied files, as between sites, it took 137, 115 and 102 s, on a host that was contended in the first run and a little in the second. So following and parallel sections gain about 50 s, and files about 45 and all of the CPU. The first two were not timed apart.

Only a leader's first try is followed. Otherwise each try on a full disk would cost the links the same parts again.

## The roofline, and what is left

30 million pairs make 2.2 GB of result and 1.35 GB of update: a few seconds of disk and hashing, and 108 s for each voter on a link of 100 Mbit/s. The goal of 40 s is missed.

- The leader still uses 250 to 290 s of CPU, so 8 cores need 31 to 36 s at least. Half of it comes before the delta, and a quarter is the ids' code, at both ends.
- Between sites, the code for versions and pairs takes another 144 s, on one thread for each part.
- Bytes did not fall by a fifth. 40 of a lone pair's 45 bytes are its two UUIDs and digests.

## A night's new records

Each new record's id was sought by itself in every segment of the night before. That missed the cache each time, and was the largest part of publishing a night.

| Option | Verdict |
|---|---|
| A filter over the ids of the clusters that the night replaced | Not built |
| **Seek them in the order of their hashes,** as the entities' search does | Chosen, in `26529900`. Each index is read in order, both searches share the code, and the result's bytes are the same |

With 24 million pairs held and 400,000 changed rows, a night's CPU fell from between 17 and 21 s to between 7 and 11. Those were single runs on a busy machine. Their output was not kept, and they have not been repeated.

## A wrong turn

The first change to `IdModel` moved its history twice, in the old code as well. Every round trip passed, since both ends made the same mistake. Only `FormerLayoutTest` showed that a voter of 0.5.0 could not have read it.
