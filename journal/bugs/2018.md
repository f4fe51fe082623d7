# 2018. An only voter's old machine served an old run

**Found by** a tester of 46065827, with real processes.

**How it showed.** It started from a snapshot, cut off, after its role had passed to others. It gave an old run as the latest, and acknowledged a verdict.

**Cause.** Only a member's answer stopped it, so silence let it go on.

**Fix.** An only voter opens its log once most members, itself counted, have answered, or after `voter trust`. This reverses the choice of [334](334.md) and [1001](1001.md).

Half the members could still miss the restore, and vouch for the old machine. So a restore that moves or replaces an only voter now waits until too few are absent for that.
A member that is gone cannot be retired before the restore, so `voter trust` overrides the wait. A member that fails between its answer and the new roster still counts as present.

**Cost.** An only voter that restarts alone serves nothing, and cannot move without most members.

**Test.** `ShortLogsTest.anOnlyVoterThatStartsAloneWaitsForMostMembers`. The test that failed made the very restore that is now refused. `anOnlyVoterGivesWayOnlyIfTooFewMembersMissThatToVouchForItsOldMachine` takes its place.

**Script.** Our copy gives `office confirm` after the restore, as the runbook now does.

**Second fix.** After a restore on trust, the members that missed it vouched for the old machine. Now its log is in doubt until more than half of its [witnesses of the run log](../witnessing-the-run-log.md) have answered, and one that has heard of the restore stops it. `anOnlyVoterThatGaveWayOnTrustServesNothingBesideMembersThatMissedIt` failed before.

**What remains.** If an admin trusted the restore while most witnesses were away, and only those answer the old machine, they hold what they held before. Only a client's receipt shows that. It is in the manual's fault model.

Status: fixed
