# Erasing a record

**The problem.** A record's words lie in its office's store, the owners' tables, kept results and verdict notes. [The manual](../docs/erasure.md) has the steps, and what stays.

| Choice | The other option | Why |
|---|---|---|
| An erasure fails every unfinished run | Fail only those with the office's cutoff | A cutoff may be given and not yet logged, and voters keep unnamed files while any run is open |
| The receipt names each node that was away, and the operator repeats the command | Finish in the background | Not built. The exit code says that work remains |
| A former voter's folders are named, for the operator to delete | The node deletes them | They may be the only copy after a later loss of the voters |
| Every member is asked for such folders, but only known former voters and owners must answer | All must answer | Some of hundreds of offices are always away |

**The numbers.** Among 300,000 records it took 1.2 to 2.5 s. The next night moved 0.55% of the data, against 0.94% for a first run. Each is one try on a busy machine.
