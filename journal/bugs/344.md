# 344. A chunked upload whose first row is slow is refused at every try beside clerks

**Found by** the tester of the clients.

**How it showed.** A query that took 3 s to its first row, piped into curl, got 503 six times of six.

**Cause.** The fix of [320](320.md) took that wait for a stall, after which any clerk's write to one of its records ends the stream.

**Fix.** Stalls count from the body's first byte. A client that gives up before the node has that byte has sent only what the sockets hold, so the node reads to its end, and sees it closed, before it saves anything.

**Tried or considered.** Forgetting any stall after 5 MiB more is unsafe, since the buffers of a connection that is being read grow beyond that.

**Cost.** A stream that stalls later is still refused beside clerks; the changelog says to send it from a file. One that a proxy holds from its head on is a case of [16](16.md).

**Test.** `LateWriteTest.theWaitForTheFirstRowIsNoStall`. It fails with the fix taken out. The tester's script exits 0.

Status: fixed
