# The record store: a mirrored log, not SQLite

## The problem

An office must sync each write to two disks, tell a torn tail from damage, repair one copy from the
other, and read any earlier cutoff. Fifty million records with their mirrors had to fit in about
20 GB, and 300,000 in a 64 MB heap. The starting design named SQLite.

## Options

300,000 `regional` records, batches of 1,000, three runs each in turn, on a busy shared machine.
The SQLite rival (WAL, `synchronous=FULL`, an index on live ids) is in commit 899e710. It was given
the easier job: one copy, and no checksums.

| | SQLite | Log, both copies |
|---|---|---|
| Bytes a record, in each copy | 926 | 152 |
| 50 million records with mirrors (arithmetic) | 93 GB | 15 GB |
| Bulk write, seconds | 4.2, 4.7, 4.7 | 4.3, 3.5, 3.6 |
| Full scan, seconds | 0.79, 0.66, 0.45 | 0.66, 0.60, 0.70 |
| Read of a scattered 2%, seconds | 0.07, 0.07, 0.05 | 0.09, 0.11, 0.13 |

Speed is about even, and SQLite wins scattered reads. The log was chosen for its size, and because
two SQLite files cannot be compared or repaired byte by byte, nor put on a test disk that drops
unsynced writes. SQLite with compressed rows was not built: it answers only the first of these.

**A wrong guess:** that the log would need a SQLite index beside it, to restart in 10 seconds. Each
block keeps a 7-byte entry for each write outside its compressed part, so a start checks both copies
and rebuilds an index in memory in 1.7 s at 4 million records, from the page cache. From a cold disk
it must read 610 MB of each copy; that was not measured. With no saved index there is none to go stale.

## Compression

60,000 records; bytes a record, dictionary included, before framing.

| Dictionary | Level | 1 record a block | 8 KB | 16 KB | 64 KB |
|---|---|---|---|---|---|
| None | 3 | 504 | 296 | 254 | 178 |
| 128 KB of earlier records | 1 | 185 | **137** | 132 | 125 |
| 128 KB of earlier records | 3 | 175 | 131 | 127 | 121 |
| 128 KB of earlier records | 6 | 155 | 118 | 114 | 109 |
| 128 KB, trained | 3 | 140 | 118 | 117 | 115 |

With a dictionary, block size hardly matters, so blocks can be small. Training saves a tenth, but
stalls the writer for 350 ms. Level 6 takes two to five times as long as level 1. The first version
used level 3 and 16 KB; level 1 and 8 KB took the log from 140 to 152 bytes a record, bulk writes from
72,000 to 94,000 a second and scattered reads from 30,000 to 40,000, but scans from 516,000 to 373,000
(one noisy run each, C1 only). Over half of a scan is zstd.

## Torn or damaged?

Both look like an unreadable end. A mark beside each log, synced after it, tells them apart exactly, at two
syncs a write. Up to 0.4.0 the mark was not synced, so it could lag after a power cut ([bug 26](bugs/26.md)).

## Retention: one file, rewritten

Segments would spare the rewrite, but a mirror that returns with last week's segments must then be
reconciled with merged ones, and a deletion kept as long as any older segment has its victim. One
file makes repair and backup a matter of prefixes. The price is room for a second log, and 55 s in
the background at 4 million records, paid once a fifth of the versions are dead.

**A fault that the simulation found**, at seed 217, after the first 100 had passed. Recovery took the
newest generation on either disk. A crash between the two renames leaves that generation on one disk
only. When that file was then damaged, the store refused to open although the other disk held
everything, and with a lagging mark it could have opened short. Recovery now reads every generation
and takes the one that goes furthest. Seeds 0 to 3,999 pass.
