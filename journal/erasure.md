# Erasing a record

**The problem.** A record's words lie in its office's store, the owners' tables, kept results and verdict notes. [The manual](../docs/erasure.md) has the steps, and what stays.

| Choice | The other option | Why |
|---|---|---|
| An erasure fails every unfinished run | Fail only those with the office's cutoff | A cutoff may be given and not yet logged, and voters keep unnamed files while any run is open |
| The receipt names each node that was away, and the operator repeats the command | Finish in the background | Not built. The exit code says that work remains |
| A former voter's folders are named, for the operator to delete | The node deletes them | They may be the only copy after a later loss of the voters |
| Every member is asked for such folders, but only known former voters and owners must answer | All must answer | Some of hundreds of offices are always away |

**The numbers.** Among 300,000 records it took 1.2 to 2.5 s. The next night moved 0.55% of the data, against 0.94% for a first run. Each is one try on a busy machine.

## Benchmark: erasing

These figures are of release 0.4.0. [The method](outside-count.md#benchmark-method) gives the machine and the terms.

[`erase`](../docs/erasure.md) rewrites the office's whole store, and the next run resends that office's signatures. Both clusters had three voters and two kept runs *(busy)*.

| Records | One erasure | An unknown id | The next night |
|---|---|---|---|
| 300,000 `storm` in five offices (seed 77, clusters of 500); a block's member | 2.5 s | 1.2 s | 0.55% of the data |
| 2.3 million `regional` (seed 4417), 2.25 million of them in that office; 15,630 verdicts with notes; 6 cores | 20, 26 and 27 s | 1.2 s | 0.94%, in 53 s; an ordinary night took 2.8 s |
