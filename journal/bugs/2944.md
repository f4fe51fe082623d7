# 2944: After an accepted loss, a reopened pair that a threshold parted was never fixed

**Found by.** The tester of the fix of 2628.

**How it showed.** An office accepts a loss and writes a confirmed record again, so the pair is reopened. A threshold parts it, and the office corrects the record. Neither was listed, even with the confirmed settings back.

**Cause.** `LaterEdits` left out every record whose office had lost any since the verdict, though this one had matched since.

**Fix.** A record is followed again if the log shows a match after the lapse, and its office has lost nothing since that run. If that run is forgotten, after 1,000 runs, the record is left out as before.

**First attempt.** It compared that run's cutoffs, but those are dropped once the run is no longer kept. Its list of losses stays.

**Test.** `ShrunkClustersTest.aCorrectionCountsAtAnOfficeThatHasLostTheRecordAndWrittenItAgain` failed before the fix.

Status: fixed
