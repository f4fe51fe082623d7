# 409. A slow erasure takes a newer record for the old one in a run that waited for its cutoff

**Found by** reading the fix of [363](363.md), and then a test.

**How it showed.** A run was asked for before an erasure's deletion, and cut after the id was written anew. Once it was no longer kept, the erasure took the newer record's pair out of it, so the next run counted that pair as new.
A note from that run was erased if an assignment had repeated it.

**Cause.** Such a run has lost its cutoffs, and its number is not higher than those before the deletion.

**Fix.** A result is spared if it names the record by a write after the deletion, as a note is since [371](371.md). So is an assignment that repeats a spared word, on such a write.

**Considered.** Failing the open runs right at the deletion, which leaves a voter that is paused just then. Asking the office for the last run that it has cut, which would spare the old record if the office had forgotten that.

**Cost.** One look-up in the night before the kept runs. Where evidence is missing, the record still counts as the erased one.

**Test.** Two in `WaitingErasureTest`, from `aRunThatWaitedForItsCutoff…` on. Both failed before the fix. There is no script.

Status: fixed
