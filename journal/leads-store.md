# Leads in the record store

- **`MirroredFrames` sees damage on the mirror only at a start.** True, by the code: reads take the store's copy first. It breaks no promise, which is a repair at each start. A loss needs the same frame to fail on
  both disks before a start or compaction, and is then never silent: the read or start fails and asks for a backup, which fills the gap. A regular scrub would narrow that window, and was not built.
- **`Log.begunAt`** was a bug: [232](bugs/232.md).
