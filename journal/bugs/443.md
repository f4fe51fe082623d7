# 443. A download that the voter is still working on is cut off as stalled

**Found by** the tester of the last fixes. The fix of [bug 434](434.md) caused it.

**How it showed.** On a voter with 256 MB and a cluster of 140,000, a filter scanned for 77 s with no line to send. A second reader came, and the first was cut off after 31 s.

**Cause.** A download gave way once its connection had been idle, whether its reader or the node was the slow one. That took 64 downloads before, and now one that needs the heap.

**Fix.** Only a download whose write is waiting for its reader gives way.

**Cost.** Where the heap has room for only one, the second reader gets `NOT_READY` until the scan ends, even if the first has left, and a command may run out of patience.

**Test.** `DownloadStreamsTest.butNotWhileTheNodeHasNothingToSend`.

Status: fixed
