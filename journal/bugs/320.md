# 320. A chunked upload that its client gave up undoes later writes

**Found by** the tester of the last fixes.

**How it showed.** The node was paused near the end of 5.05 MiB. The client closed, corrected one record and deleted another, and the upload then restored both.

**Cause.** The fix of [295](295.md) took a stream's line for newer than any other write, and only its last batch looked at the closed connection.

**Fix.** A client gives up only when nothing moves. So once a stream has stalled for 2 s, it is refused if one of its records has been written since the stall began.

**Tried or considered.** Dating each line by when it was read misses those that waited in the socket.

**Cost.** A feed without a token that pauses may get `NOT_READY` beside clerks. A client that gives up within 2 s is still a case of [16](16.md).

**Test.** `LateWriteTest.aLongStreamThatHasStalledDoesNotLandOnAWriteFromMeanwhile`. The test fails with the fix taken out. The tester's script exits 0.
Its set-up later changed to more lines than the sockets hold, since a stall now counts from the body's first byte. A second reader found it as strict: its waits and assertions are the same, its body is still under the 5 MiB that are held back, and it still fails with the watch taken out.

Status: fixed
