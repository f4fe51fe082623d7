# 239. An erasure that has not reached its office erases a record written later

**Found by** the tester of the fixes to late requests.

**How it showed.** With the office cut off, `erase` was interrupted after 22 s. A record that the office then saved under that id was erased when the link came back. So was one whose erasure was repeated under the same key after a 207.

**Cause.** The rest of [179](179.md). The key's bound is logged only once the office answers, and after its first 202 the job takes its client to be there for ever.

**Fix.** The deletion is done on the request's own thread, before any 202, and only the rest goes on without a client. The log first notes the key with its try (`ErasureKeys`), and only that try can set the bound, while its client is connected.
A later try finds a bound or is refused. The bound is now a whole position, since after an accepted loss a newer record can have a lower number. `detach` and `finishWithoutClient` are gone. What this left is [302](302.md) and [303](303.md).

**Considered.** Logging a failed try when it ends leaves a gap while it waits, in which a repeat at another voter sets a late bound.

**Cost.** One more entry for each erasure. If a voter dies between the two entries, the command exits 5 and must be repeated. The log keeps 1,000 keys.
Until the cluster version is 2 it keeps none, so only a repeat at the same voter is known. An office of 0.4.0 is asked whether it answers, and then deletes whatever the id holds.

**Test.** `WaitingErasureTest`. Its first case was the expected failure. The tester's script exits 0.

Status: fixed
