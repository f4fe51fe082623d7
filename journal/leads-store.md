# Leads in the record store

- **`MirroredFrames` sees damage on the mirror only at a start.** True, by the code: reads take the store's copy first. It breaks no promise, which is a repair at each start. A loss needs the same frame to fail on
  both disks before a start or compaction, and is then never silent: the read or start fails and asks for a backup, which fills the gap. A regular scrub would narrow that window, and was not built.
- **`Log.begunAt`** was a bug: [232](bugs/232.md).
- **Two equal conditional writes on one position are both acknowledged.** True, also in 46065827 by its code. The first changes the record. The second finds its own text there, and gets 200 with `changed` 0, so exactly one is told that it made the change, and nothing is overwritten.
  The office cannot tell the second from a repeat of the first after a lost answer, which `load`, `record put` and released programs expect to succeed. So we kept it. The manual had promised `SUPERSEDED` without this exception, and now states it.
  A counter or lock that looks only at the status would go wrong. Test: `ConditionalWriteTest.ofTwoEqualWritesOnOnePositionOnlyTheFirstChangesTheRecord`.
