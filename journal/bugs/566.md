# 566. While a restore of the voters has not ended, they deny and change what it brings back

**Found by** breaking off `voter restore` on real processes, after the fix of [335](335.md).

**How it showed.** `GET /v1/runs/1` said "There is no run 1", and the cluster had no credentials. `voter backup` to a new name saved an empty backup with exit 0. `erase` exited 0, and the repeated restore then brought the record's pairs back.
By the code, the list of runs was empty too, offices dropped their writers' credentials, and an acknowledged change of settings or credentials was overwritten.

**Cause.** Only the start of a run and the reading of results asked whether a restore was awaited.

**Fix.** These calls ask too, and answer `NOT_READY` with the way on. An office keeps its copy of the credentials meanwhile, as when it is cut off.

**Cost.** No cluster credential can be added until the restore ends or is given up. Settings and members can still be read, and are those of the founding file.

**Test.** `FoundingTest.nothingThatTheBackupWouldUndoIsDoneOrDeniedBeforeTheRestoreEnds`.

Status: fixed
