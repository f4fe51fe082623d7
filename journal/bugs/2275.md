# 2275: Under postings, the profile `clusters` moves over a tenth

**Found by.** The tester of the manual. A first run of four offices with 50,000 records each moved 17.6% of the data, where signatures moved 3.1%.

**Cause.** Sketches were 11% of the data. Near-copies are never refuted, so each of their postings sends all 128 bits.

**First fix.** `SketchModel` predicts each bit from the postings before it. The tester's run now moves 9.5%, with the same result, and the script passes. Stopping such lists at fewer bits was rejected, since strangers would join their groups.

**Cost.** Long answers are coded bit by bit; not timed. The code is used from cluster version 4 on.

**Second fix.** Ten offices still moved 13.6%. An earlier note said 26.6%, which two runs did not bear out. A member of a cluster has about seven postings that survive, and paid for a sketch, a name and a place in a report with each.
These are the streams of 500,000 records on ten offices, seed 1, in MB:

| Stream | Before | After | What did it |
|---|---|---|---|
| Sketches and sizes | 12.2 | 8.3 | `ListModel` codes a sketch against the majority of its like in the list, given whether the bucket that a bit splits differed: 8.9. Sizes go by their distance from the list's median |
| Tasks | 9.3 | 2.3 | Fewer judges where groups outweigh pairs, and gaps in the owners' reports: 3.1. Then gaps in the judges' tasks |
| Names | 5.4 | 2.7 | Gaps within a list |
| Members' tokens | 4.0 | 2.1 | Each request of 8,192 members had spelt out all 200 pivots, and they now go block by block. Fewer samples for a pivot. The answers use the models of a result's copy |
| Leads | 2.6 | 2.1 | As sizes |

Whole first runs by the outside count, one each, all exact:

| Profile | Offices of 50,000 on average | Before | After |
|---|---|---|---|
| `clusters` | 10 | 13.57% | 8.21% |
| `clusters` | 20 | | 8.75% |
| `clusters` | 40 | | 9.36% |
| `regional` | 10 | 3.36% | 3.37% |

We had expected sketches to fall to 5.5 MB. But a near-copy's posting now takes about 16 bits, and strangers in the same lists take the rest. With only the first changes to sketches, leads, names and reports, 20 offices moved 10.06%.

**Cost.** The nodes took 345 s of CPU for `clusters`, against 292 s, on a busy machine. The codes wait for cluster version 5, and `SketchModel` stays for the upgrade. Three nodes that were upgraded one at a time gave exact runs at each step.

**What is not shown.** The share grows with the clusters, whose slips then recur and make further lists. It may pass a tenth from about 80 offices on, which was not run. The generator also spaces a cluster's members evenly, which makes their gaps a few bits cheaper than random ones.
To go much lower, an office would have to send one posting for its own copies of a deed.

**Test.** `MovedShareTest`, whose seven offices failed before, and `PostingCodeTest`.

Status: fixed
