# Search

**Problem.** An auditor has a name or a deed number. Looking up "Okonkwo" answered "No pair has a record with the id", which reads as "no duplicates". The target is 2 s for 100 offices and a million paired records, with no text at the voters.

Only voters know which records are paired, and only offices have their words. The first three options were ruled out by estimate, and not built.

| Option | Outcome |
|---|---|
| Each office scans or indexes all its records | About 50 times the work, since 2% are paired. An index on disk is one more copy for an erasure to reach |
| The voter sends the paired versions with every search | Every search costs what only the first does now |
| The leader sends them after every run | No slow first search, but nearly a byte for each paired record every night, also where nobody searches |
| **The first search of a result sends them, and offices keep a Bloom filter of each in memory** | Chosen. Every hit is read from the store, so the answer is exact and never has an erased record |

A result may name a record by a version that was since replaced with the same tokens. Its other fields may have changed, so the office asks for the ids of those and reads them at the cutoff. For an interim result that is the cutoff of the record's pair: by the newest one, the id may belong to a record that the auditor may not see.

Counting costs a read for each hit, so an office counts to 100, or to the end of the page, and the answer says if there are more.

The words travel in the body of a `POST`. In a query they would have gone into the trail, which is never deleted, so looking a person up before erasing them would have kept their name for good. The trail has the ids that were listed instead.

## Time

At `aa00ce321`, with 100 offices on 32 cores, links of 10 Mbit/s and 1.08 million paired records, a search took 0.15 to 0.26 s. The first of a result took 1.55 to 1.87 s, and the first since the nodes started 2.09 to 2.45 s, **which misses the target**.

By estimate, the lists take 0.7 s of the voter's link, and reading the records 25 s of CPU. All offices share that CPU here, and each must first compile the code.
The two hardly overlapped: a link that is shared fairly gives the largest office its list last. So an office now acknowledges its list before it reads, and the voter sends the longest first.
That has not been measured at full size. With 10 offices and 108,000 paired records on a busy machine, where the link is no limit, one run each gave 1.17 and 0.65 s before, and 1.27 and 0.59 s after.

To find the parts of `Smith's` and `REG.2019.4510`, an office decoded each record and ran a pattern over it. It now scans the bytes (`6aa30760`).
On 100,000 `regional` records (seed 7742), in four alternating passes on a busy machine, the pattern took 9.9, 8.5, 5.6 and 5.3 µs of CPU a record, the scan 1.9, 1.8, 1.5 and 1.3, and tokenising 8.8, 5.7, 6.4 and 4.4.
So the pattern cost about as much as tokenising, not twice as much, as that commit says. Both parted those records, and a million random strings of marks, digits and letters, alike. The gain for a whole search was not measured.

**Not tried.** Keeping filters from one result to the next, and sending only the lists of new segments. The first search grows with the paired records, so the registry's 100 million would need that: the lists alone would take a minute at 10 Mbit/s.

## Under faults

Searches had met faults only on real processes, where a history is slow and no seed replays it. Since `15fdf488` the same searcher and checker also run in the seeded simulation, with erasures in every other seed and rules in every third.
An answer may lack only the offices that it names as absent, and after healing each voter must search all offices. The six seeds that `./test` plays pass. They have no hubs, overlapping runs or limited auditors.

## Benchmark: searches

[The method](outside-count.md#benchmark-method) gives the machine and the terms.

    scripts/bench-search 100 4500000 --link 10mbit/20ms

100 offices share one machine of 32 cores (AMD EPYC), with 5 million records of which 1.08 million are paired. These are three runs of `aa00ce321`, which sent all offices their lists at once.

| Search | Seconds |
|---|---|
| The first since the nodes started | 2.09, 2.09, 2.45 |
| The first of a later result, for which offices also read their paired records | 1.55, 1.69, 1.87 |
| Any other, for a rare name or for common words | 0.15 to 0.26 |
