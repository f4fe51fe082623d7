# Notes on memory, trials and audits

## How often a trial's ranges held the truth

Two labelled sets of persons, of 10,000 and 50,578 records, were each tried under one rule on words and under suggested rules, with 30 seeds. The truth came from a whole run.

| Figure | Held |
|---|---|
| Pairs of each rule | 452 of 480 |
| Precision of all rules, from 100 questions | 117 of 120 |
| Precision of each rule | 475 of 480 |
| The upper bound of the recall | 120 of 120 |
| Recall from 100 random duplicates | 111 of 120 |

The last was low, so Wilson's interval then got its continuity correction, which only widens it. That was not measured again.
The upper bound can be far off: 0.91 to 0.96 in two trials where the recall was 0.50.

## Ten times the testers' sizes

Records had five words. Heaps are what a full collection left.

| Case | Size | Outcome |
|---|---|---|
| [2122](bugs/2122.md) | 20 million records, loaded twice, with 2,048 MB | 282 MB after the first run, 803 after the second, and about 300 after the compaction |
| [2123](bugs/2123.md) | Then 20 nights of a million rewrites | All complete. The heap rose to 647 MB, and fell at each compaction. Nights came every 15 seconds, faster than compactions ended |
| [2121](bugs/2121.md) | 33 million records, nearly all changed in a night, with voters of 400 MB | Complete. The voters then held 23 to 70 MB |
| [2129](bugs/2129.md) | 3 million copies, with 2,560 MB | No node exited, and the ten calls had ended after 87 s |
| [2130](bugs/2130.md) | An entity of 1.5 million, with 2,560 MB | No exit. Of twelve calls at once, two were served in 3 to 6 s, and ten got 503 after 5 |
| [2133](bugs/2133.md) | 50,000 long records at each of two offices, and a standby of 128 MB | Complete twice, with no exit. But the head's manifest had only 100 KB when we looked, so the trigger may have been missed |
| [2134](bugs/2134.md) | 2.4 million records in six cells, with 128 MB | No exit, but **the run missed its deadline of an hour**, on two cores at a load of up to 220. Whenever we looked, the hub was joining, and its cells had moved on. A larger heap was not tried |

## Only slow

- **`audit --sample 10000`** on 20 million records in one office ended in 54 seconds. By the code, an office scans on one thread, once for each rule and each 500,000 tokens of the sample, in time that grows with its tokens. So long records on a busy machine may well take over 11 minutes. Those were not tried.

## Not tried

- A check reads a cell's manifest, which may take a third of the heap. Its index and probes take up to an eighth of the spare heap each. None is taken from a join's room.
