# 2060. With a restart between passes, the slot never moves

**Found by** a tester of 46065827.

**How it showed.** It was 73 MB behind after good passes, and `status` named nothing.

**Cause.** Only a usable position moved it.

**Fix.** An unusable one makes it anew, as in [2040](2040.md).

**Test.** `FollowPostgresContract.aPassThatCannotUseItsPositionLetsTheOldLogGo`.

Status: fixed
