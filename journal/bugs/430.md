# 430. A loss goes unseen if the office started empty under emptied voters, and compacted before their restore

**Found by** the work on [423](423.md), and shown with real nodes in one JVM.

**How it shows.** As 423, but the office has no backup. It starts empty, is loaded again and corrected, and runs before `voter restore` let it compact past the position in the voters' backup. That position then passes. By the code, so does one after runs on a wrong, older backup of the voters.

**Cause.** An empty office that meets a log without its position is just as on its first day, and the compaction has taken the hash that would show the loss.

**Why it stays.** With the rule of 423 for empty offices too, every office would note position 0 on its first day. Each restore of a backup from before the last compaction would then stop them all, which `aPositionFromBeforeTheLastCompactionIsNoLoss` forbids.
Telling the two apart needs an id for each founding in the log's state, which no existing log or backup has.

**Cost.** None, as nothing was changed.

**Test.** `RestoredPositionsTest.alsoIfItStartedEmpty`, expected to fail.

Status: open
