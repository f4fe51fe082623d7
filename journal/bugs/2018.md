# 2018. An only voter's old machine served an old run

**Found by** a tester of 46065827, with real processes.

**How it showed.** It started from a snapshot, cut off, after its role had passed to others. It gave an old run as the latest, and acknowledged a verdict.

**Cause.** Only a member's answer stopped it, so silence let it go on.

**Fix.** An only voter opens its log once most members, itself counted, have answered, or after `voter trust`. This reverses the choice of [334](334.md) and [1001](1001.md).

**What remains.** Half the members may have missed the restore, and the old machine may reach only those. A restore that waited for most members would end that. It was not built, since a member that is gone cannot be retired before the restore.

**Cost.** An only voter that restarts alone serves nothing.

**Test.** `ShortLogsTest.anOnlyVoterThatStartsAloneWaitsForMostMembers`. `norDoesOneThatHasGivenWayAndReachesOnlyMembersThatMissedIt` is expected to fail.

Status: open
