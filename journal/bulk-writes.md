# Bulk writes

## Problem

One office must take 50,000 synced records a second, in a heap as small as 64 MB, and a bad line must leave no doubt about what was saved.

## All or nothing, or a prefix

All-or-nothing needs the whole request in memory or on disk, and so a size limit that `curl` users would have to split files for.
A request is instead saved as a prefix: every line before the first bad one. The answer names that line. Since rewriting equal content
changes nothing, the cure is always to mend the line and send the whole file again. (`load` checks a file before it sends any of it.)

## Speed

300,000 `regional` records (244 MB) in one `curl -T`, with store and mirror, `-Xmx64m`, two processors; one run each, on a busy machine.

| Design | C1 only | With C2 |
|---|---|---|
| Parse 1 MB, sync it, repeat | 24,000/s | 40,000/s |
| **Parse 256 KB on all cores while the previous batch is synced** | 52,000/s | 53,000/s |

The guess was that fsync would dominate. The profile gave about three quarters of the samples to reading and parsing JSON and a quarter to the
store's writer, with each idle while the other worked. Batches shrank to 256 KB so that a client's 1 MB requests overlap the two as well.

## Commits

The design that parses and syncs in turn is `cd93d10`, and `6fed34c` replaced it. All-or-nothing was never committed.
