# 2210. Voters whose disks all go back serve an old run

**Found by** reading the fix of [2002](2002.md), and shown with real nodes in one JVM.

**How it showed.** An only voter returned to a snapshot of both its disks, from before the latest run. It gave the run before as the latest.

**Cause.** Its mirror went back too, and offices name the runs that they have seen only when they are asked for a cutoff. So the loss shows at the next run.

**Not tried yet.** The members that an only voter hears at its start could name their last runs, and it could refuse to name a latest one until a new run is complete. Several voters that all restart would have to wait for offices likewise. Lost verdicts would still leave no trace.

**Test.** `ShortLogsTest.anOnlyVoterWhoseMirrorWentBackTooServesNoOldRun`, which is expected to fail.

Status: open
