# 2157: A voter on an old disk keeps an erased id

**Found by.** A tester of 46065827.

**How it showed.** A voter went back to a snapshot from before an erasure, and kept the id and its link's note in its files of entities.

**Cause.** The first sweep after a start spared every file, in case it had been promised to the leader.

**Fix.** The folder notes for which version it has promised files, and spares only those. The tester's script holds with that change.

**Cost.** One small file in the folder.

**Test.** `EntitySimulationTest.aVoterWhoseDiskGoesBackDropsWhatWasErasedSince`.

Status: fixed
