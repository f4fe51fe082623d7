# Leads in the record store

- **`MirroredFrames` sees damage on the mirror only at a start.** True, by the code: reads take the store's copy first. It breaks no promise, which is a repair at each start. A loss needs the same frame to fail on
  both disks before a start or compaction, and is then never silent: the read or start fails and asks for a backup, which fills the gap. A regular scrub would narrow that window, and was not built.
- **`Log.begunAt`** was a bug: [232](bugs/232.md).
- **Two equal conditional writes on one position were both acknowledged** as made. That was part of [2420](bugs/2420.md).
- **The records in an earlier cluster's data folder pass for a member's.** No bug. Each folder names its cluster by the authority's key, and another's is refused (`ForeignFilesTest`). Under the same authority, after a new founding, taking them in is the intended recovery.
