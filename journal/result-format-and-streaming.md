# The result's format, and streaming it

## Problem

A result crosses thin links to every voter, so a pair should cost under 20 bytes, and a night only its changes. Readers must get 5 million
pairs a second out of a block. Times are from `ResultsBenchmark` on an oversubscribed machine.

## Bytes

Records are named once, sorted by office and sequence number; ids share their prefix with the one before; each kind of number has its own
zstd column. For 195,925 pairs that share no record, the worst case:

| zstd level | Bytes a pair | The leader's time |
|---|---|---|
| **1** | 12.4 | 2.1 s |
| 9 | 12.2 | 2.0 s |
| 19 | 10.6 | 6.9 s |

The first version (60c3d4c) used level 9 for updates, on the guess that higher levels would save under 3%. Level 19 saves 14%, and level 9
next to nothing. Copies of results are 4% of a `storm` run's bytes, so 14% of them is not worth seconds before publication.

The stand-in's first update, rebuilt from the generator with 555,000 pairs and 100,000 block members, is 5.5 MB:

| Part | MB |
|---|---|
| A million records: sequence numbers, ids, kinds | 0.96, 1.42, 0.26 |
| Which records pair, and their scores | 1.71, 0.64 |
| Both blocks | 0.48 |

Level 19 saves 5% of that. Random pairs among 50 million records need about 3 MB with their scores, before any id, so no code would halve it.

Dead versions travel as indexes into the base result, so those in no pair cost nothing. A retired office and a run from nothing are the same
list, which leaves one code path. The digest covers the columns before compression, so voters need not run the same zstd release.

## One file a run, or a chain of changes

A chain would write less, but every read, repair and clean-up would depend on all its links. Each run instead has a whole result, rebuilt
from its base in one pass. At 200,000 listed pairs a night takes the leader 0.13 to 0.18 s. At 5 million it takes 1.8 s, and 6 s more for the
file, the summary and the count of gone pairs; a first run takes 22 s. That was before the columns below.

## Tens of bytes a pair

Five million listed pairs needed a 5 GB heap. Most of it was the leader's input: a pair, two records and two strings each, and maps to number them. The rest was
arrays that grew by copying, and columns that were held plain, then copied, then compressed.

| Now | Bytes for a pair that shares no record |
|---|---|
| Numbers in pages of 1,024, each as wide as its page's range needs | 8, and 6 for each record |
| Ids, in one array for each office, which the leader fills as answers arrive | 10 for each record |
| Columns compressed by the megabyte as they are written; the digest unpacks them again | 12, while a file is made |

The file's format and digest are unchanged, since a zstd reader takes frames one after another. New and gone pairs walk both tables in order, and search only where they differ.

A night still writes a whole result, at about a microsecond for each carried pair, half of it cache misses. Layers of changes over a shared base would end that,
but the digest, the file and its repair all assume a whole result. That was not built. Making a batch's lookups ahead of its pairs, so that the misses
overlap, took the leader's merge, summary and count of gone pairs from about 9.0 to 7.0 CPU seconds at 5 million pairs *(busy)*.

## New and gone pairs

Deriving them from the night's changes fails for a run from nothing, and counts a corrected record's pairs as both gone and new. They are
instead the difference of two results, by office and id. Members with the same tokens in one block of both results are skipped.

## Streaming

The wrong guess was that formatting would be the limit. Into nothing, lines came at 8 to 10 million a second; through HTTP and the command
line, at 3.2. The JDK's server cuts a stream into 4 KiB chunks, and for 50 million pairs the server spent 6 s in the kernel and the reading
side 14 s.

| Design | Million pairs a second, to a pipe |
|---|---|
| Plain text in chunks | 3.2 |
| **zstd level 1 on two more threads, with one cached piece a record** (bcdeb0e) | 5.0 to 5.4; 6.7 on a real cluster's `storm` |

The stream also shrinks eightfold, which matters more on a thin link. 

The second look found two other limits.

| Limit | Tried | Million pairs a second |
|---|---|---|
| A listed pair's second id costs several cache misses | Strings, as before | 1.6, into nothing |
| | Copying the id's bytes | 1.9: formatting was not the cost |
| | **Fetching the ids of a batch in short loops, on several cores** | 4.9 on one core and 6.5 on four, all of them busy |
| The command wrote 64 KiB at a time, a pipe's whole capacity | As before | 5.7 as JSON lines, 11 as CSV |
| | **8 KiB**, which `dd` also moves two to four times as fast | 7.9 to 9.6, and 13.6 to 17.9 |
| | A second thread to unpack while the first writes | 8% more: not kept |

JSON lines are now bound by the pipe, at about a gigabyte a second.
