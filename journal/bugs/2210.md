# 2210. Voters whose disks all go back serve an old run

**Found by** reading the fix of [2002](2002.md), and shown with real nodes in one JVM.

**How it showed.** An only voter returned to a snapshot of both its disks, from before the latest run. It gave the run before as the latest.

**Cause.** Its mirror went back too, and offices name the runs that they have seen only when they are asked for a cutoff. So the loss shows at the next run.

**Fix.** A start of all voters logs a `RunDoubt`. They name no latest run until an office that does not vote has said which run it saw last. If the log lacks that, they name none until a later one is complete, or an operator trusts them.
A first version asked by a route for voters only, which offices that had lost their rosters refused.

**What remains.** Nothing shows the loss if every office that answers went back too. Seed 3 of `LostVotersSimulationTest` served the old state when it was given a lost run. Only waiting for all offices would end that. Lost verdicts leave no trace. A snapshot from the middle of the newest run gives the one before: see [2347](2347.md).

**Cost.** One call from each voter to each office after such a start. While no such office answers, results are readable only by a run's number.

**Test.** `ShortLogsTest.votersWhoseMirrorsWentBackTooServeNoOldRun`, whose case of one voter failed before, and `norWhileNoOtherOfficeAnswers`. `norIfTheOnlyOfficeThatAnswersWentBackWithThem` is expected to fail.

Status: open
