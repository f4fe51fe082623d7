# 269. `load` undoes a deletion that is made while it runs

**Found by** the last tester of the clients.

**How it showed.** A clerk deleted a record that came later in the file. `load` wrote it again, and exited 0.

**Cause.** The guard `after` saw only live versions. The client held back deleted ids only for a file that was sent before, and listed them once.

**Fix.** The store checks as it commits: a guarded write of an absent record is left out if a version of it has died since. That covers erasure, `sync` and API clients too, and the client's own list is gone.

**Cost.** One look-up in memory for each new record of a guarded write.

**Test.** `LoadGuardsTest.aDeletionMadeDuringALoadOutlastsIt` and `WriteGuardTest.aDeletionIsANewerWrite...`. Seen to fail without the fix. The tester's script exits 0.

Status: fixed
