# 2210. Voters whose disks all go back serve an old run

**Found by** reading the fix of [2002](2002.md), and shown with real nodes in one JVM.

**How it showed.** An only voter returned to a snapshot of both its disks, from before the latest run. It gave the run before as the latest.

**Cause.** Its mirror went back too, and offices name the runs that they have seen only when they are asked for a cutoff. So the loss showed at the next run.

**Fix.** A start of all voters logs a `RunDoubt`. They name no latest run until the offices have said which runs they saw. If the log lacks one, they name none until a later one is complete, or an operator trusts them.
An office that has restarted may have gone back too. So all must answer, unless one has run on since it heard of a [publication](2347.md). If that one has given a cutoff to an unfinished run, it takes most.

**Tried and failed.** The first fix asked by a route for voters only, which offices that had lost their rosters refused.
The second took the word of whichever offices answered first, and asked no others. In seed 3 of `LostVotersSimulationTest`, a trace showed one answer, from the office that had gone back. One more was down, and the third had retired.

**Cost.** After a restart of the whole cluster, one absent office keeps `latest` closed until `voter trust`. Results stay readable by their numbers. For the case that all offices go back too, see [2348](2348.md).

**Test.** In `ShortLogsTest`, `votersWhoseMirrorsWentBackTooServeNoOldRun` and `norIfTheOnlyOfficeThatAnswersWentBackWithThem` failed before. `anOfficeThatRanOnVouchesForTheLatestRunWhileOthersAreAway` is the control.

Status: fixed
