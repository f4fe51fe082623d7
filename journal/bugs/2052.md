# 2052. Every pass fails after a database is renamed into place

**Found by** a tester of 46065827.

**How it showed.** Each exited 2, as the slot belonged to the other database.

**Cause.** Nothing caught a failure to move the slot.

**Fix.** The way out of [2040](2040.md).

**Test.** `FollowPostgresContract.aSlotThatStayedWithARenamedDatabaseIsMadeAgain`.

Status: fixed
