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

The cases of 2129, 2130, 2133 and 2134 were begun at ten times their sizes on a busy machine, and stopped after two or three minutes without an outcome. In the first two, calls were still unanswered.

## Only slow

- **`audit --sample 10000`** on 20 million records in one office ended in 54 seconds. By the code, an office scans on one thread, once for each rule and each 500,000 tokens of the sample, in time that grows with its tokens. So long records on a busy machine may well take over 11 minutes. Those were not tried.
- **A dead reader's download** holds its heap for ten minutes, and other large downloads get 503 meanwhile: see [448](bugs/448.md). By the code each call is answered, and the wait ends. It was left as it is.

## Not tried

- The index of checks and their probes take up to an eighth of the spare heap each, which `OwnerHeap` does not take from a join's room.
- With `--verdicts`, a trial may not say that labels of a file were left out.
- A tester reports that labels of ids with a leading or trailing space are left out.
