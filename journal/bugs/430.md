# 430. A loss goes unseen if the office started empty under emptied voters, and compacted before their restore

**Found by** the work on [423](423.md), and shown with real nodes in one JVM.

**How it shows.** As 423, but the office has no backup. It starts empty, is loaded again and corrected, and runs before `voter restore` let it compact past the position in the voters' backup. That position then passes. By the code, so does one after runs on a wrong, older backup of the voters.

**Cause.** An empty office that meets a log without its position is just as on its first day, and the compaction has taken the hash that would show the loss.

**Tried and failed.** With the rule of 423 for empty offices too, the test passed. But every office then notes position 0 on its first day, and two tests showed healthy offices stopped for a loss after the restore of an old backup.

Telling the two apart needs an id for each founding in the log's state. Its first step, a field that the founding entry sets, was built, and the tests of the log and of old files passed. By the code it is unsafe: every log is founded at cluster version 1, where a voter of 0.4.0 drops the field, and the voters' digests would differ after its upgrade. A new kind of entry after the upgrade would do, with the id in check-ins and a list on each office. That was not built.

**Fix.** The record log keeps its [branches](../branches.md), and the voters log each position with its branch. A store that started empty, or wrote on old disks, lacks that branch, whatever it has compacted.

**What stays.** A history that forked and was compacted before the office had its first branch cannot be checked.

**Cost.** See the branches.

**Test.** `RestoredPositionsTest.alsoIfItStartedEmpty`, and `orWroteAndCompactedUnderAnOlderBackupOfTheVoters` for the second trigger.

Status: fixed
