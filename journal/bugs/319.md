# 319. A file of entries that Ratis has forgotten keeps erasures incomplete

**Found by** `SimulationTest`, in seed 6 of the verdicts and erasures, on a loaded machine.

**How it showed.** For a minute, every try said that one voter's run log still had entries from before. Its folder held entries 135 to 146, and then those from 9,886.

**Cause.** Read from Ratis's source: a snapshot from the leader empties the queue of its log's writer, and so drops a purge that waits there. The file is out of its cache by then, and is never deleted.

**Fix.** An erasure deletes the closed files that lie before a gap and within the snapshot. Ratis purges oldest first, so it cannot be about to delete one of them itself.

**Cost.** An erasure lists the log's folder once more at each try. Without an erasure, such a file stays.

**Test.** `EraserTest.aFileOfEntriesThatRatisHasForgottenGoesToo` plants the file; the race itself is not played. The test fails with the fix taken out.

Status: fixed
