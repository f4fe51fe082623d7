# 2040. A transaction that is open after a table swap is lost

**Found by** a tester of 46065827.

**How it showed.** Its three changes never arrived, and every pass exited 0.

**Cause.** The publication was made again under a slot that stayed. PostgreSQL judges a change by the publication of its own time, so the earlier changes of an open transaction were left out.

**Fix.** `PostgresLog` has one way out for a missing position, a restart, another definition or publication, and a failure to move or read the slot: it drops the slot, makes it anew, and reads the table. Making a slot waits for all open transactions.

**Tried or considered.** Deleting the list of unsettled writers. It stays, since a transaction that begins while the slot is being made can commit before its start and still wait for a standby.

**Cost.** After such an event, passes are full for as long as a transaction that has written stays open on the server.

**Test.** `FollowPostgresContract.aTransactionThatIsOpenAsItsTableIsPublishedCounts`. In `aCommitThatWaitsForAStandbyIsNotPassedOver`, the second pass after a lost position is now expected to be full, since the waiting commit delays the slot.

Status: fixed
