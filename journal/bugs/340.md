# 340. A long upload that was given up undoes a correction, which its own lines made the node forget

**Found by** following a lead about long writes without a token.

**How it showed.** The node was paused near the end of 5.4 MB of short lines. The client closed and corrected line 158,003, and the upload then undid that, with a length and without.

**Cause.** Only the last batch of such an upload sees the closed connection. The others rest on `ArrivalOrder`, which kept the last 32,000 to 64,000 ids, so the upload's own lines pushed the correction out.

**Fix.** A write no longer pushes out up to 16,000 ids that arrived after it. If the node has still forgotten any write since a long upload's first stall, it refuses the rest.

**Tried or considered.** The refusal alone would starve an upload that stalls once beside any clerk, as in [295](295.md). Always holding 5 MiB back would still save as much after the close as the sockets held.

**Cost.** A long upload without a token that stalls for 2 s gets `NOT_READY` if a load begins beside it. The tables keep their size.

**Test.** `WriteGuardTest.aLongWritesOwnLines...` and `aLongWriteIsRefusedOnce...`. Each fails with its part of the fix taken out. On a real node, the correction was undone in all four cases before the fix, and in none after it.

Status: fixed
