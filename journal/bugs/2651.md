# 2651. A filter over billions of pairs outlasts its client

**Found by** ourselves: one over 22 billion pairs was silent for 411 s, and the commands give up after ten minutes. A scan also outlived its reader, and held its heap.

**Cause.** A call's progress counted only the bytes of its request, and only a write showed that the reader had gone.

**Fix.** Each row of a block gives a `SignOfLife`. That raises `Nearjoin-Progress`, for which the commands already wait, and keeps the connection from counting as idle. It ends a download whose reader has left.

**Cost.** A client that closes its sending half during such a scan counts as gone. A proxy still sees no bytes, and needs a long timeout.

**Test.** `DownloadStreamsTest.aSearchWithNothingToSendShowsProgressAndEndsWithItsReader`. It was not run without the fix, and no scan of over ten minutes was tried on real processes.

Status: fixed
