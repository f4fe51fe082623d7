# 904: A voter whose disk goes back keeps an erased id

Status: fixed

**How it shows.** A voter returns with a disk from before an erasure. The id and its links' notes stay in `entities/` until the next run, though no answer has them.

**Cause.** A guess. Before a restart, a voter may have promised the leader a file for the next table, so it kept every file until the version next rose. The files of verdicts are swept by the same code.

**Fix.** Before it saves a file, the folder notes the version in `promised-version`. That goes back with the disk. If the log has left that version, no promise is open, and the first sweep deletes what the log does not name. Without a readable note, all files are kept as before.

**Cost.** One small synced write for each version.

**Second fix.** Fetching the new files raised the note. So a voter that restarted again before its first sweep kept the old ones until the next run.
The note now also lists the files that were there when it rose, and those are no promise. One that is promised again leaves the list first. A list of the promised files would have cost a sync for each.

**Tests.** `EntitySimulationTest.aVoterWhoseDiskGoesBackDropsWhatWasErasedSince`, and `aFileForTheNextTableOutlastsRestarts` for the promise. `anOldDisksFilesGoThoughTheVoterRestartsBeforeItsFirstSweep` stages the second restart on a folder alone, and failed before.
