# 2058. `sync --forget` claims to drop a slot that stays

**Found by** a tester of 46065827.

**How it showed.** After a move by `pg_dump`, it exited 0, and the old server kept its slot.

**Cause.** A publication, which a dump copies, passed for proof that the slot had been there.

**Fix.** Only dropping a slot counts. Otherwise the command refuses, and names `--keep-slot` and any publication.

**Cost.** A slot that was dropped by hand needs `--keep-slot`.

**Test.** `FollowPostgresContract.aPublicationAloneDoesNotPassForADroppedSlot`.

Status: fixed
