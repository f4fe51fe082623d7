# 448. A download that is read slowly is cut off as stalled

**Found by** the tester of the last fixes for heaps. The fix of [434](434.md) made it likelier: it took 64 downloads before, and can now take one.

**How it shows.** On a voter with room for one download, a reader at 3 or 5 KB/s was cut off after about 55 s when a second came. It saw the error. At 10 KB/s it was not.

**Cause.** By the code, a socket becomes writable only once much of the kernel's buffers has drained, so the node sees no progress for over 30 s.

**Fix.** No download gives way for its heap any more: the newcomer gets 503, and tries again. A small send buffer would show the progress, but slow every download on a long link.

**Cost.** A reader that has died without closing its connection holds its heap until the limit of 10 minutes' silence. When all 64 slots are taken, the download that has stood still longest still gives way, or 64 dead readers would keep everybody out.

**Test.** `DownloadStreamsTest.itDoesNotGiveWayWhileItsReaderReadsSlowly`. It replaces the test that a stalled one gives way for its heap, since no node can tell the two apart.

Status: fixed
