# 375. A voter never catches up if the leader purges the entry before its next

**Found by** the simulation, in seed 186, once. It was not seen on processes.

**How it showed.** A voter that held only the log's first entry came back, and refused the same append every 30 ms until the test gave up after a minute.

**Cause.** By Ratis's source. While a follower is away, its leader builds the next append without asking again whether a snapshot is due. If the entry before has been purged, it should send nothing, but it takes index 1 for the one after a snapshot at 0.
The follower throws, and the leader repeats a request that throws for as long as it leads.

**Fix.** The leader's link answers such a request as a miss, one entry back. That entry is purged, so Ratis sends its snapshot.

**Cost.** None, but for one snapshot that was due anyway.

**Test.** `RaftLinkTest.anAppendWhosePreviousEntryWasPurgedIsAMiss`, which failed before with the simulation's message. In the test after it, a real leader purges the entry while its first call is held, and the voter must catch up. That fails with the fix taken out.

Status: fixed
