# 2059. A read-only user is not told the publication

**Found by** a tester of 46065827.

**How it showed.** The pass failed without the statement for the owner.

**Cause.** Only a missing right led to that advice.

**Fix.** So does a read-only transaction, also for dropping it.

**Test.** `FollowPostgresContract.aReadOnlyUserIsToldWhatTheOwnerMustRun`.

Status: fixed
