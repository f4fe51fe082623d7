# 411. After a restart, `trail` exits 0 from a copy that has missed entries

**Found by** reading the fix of [398](398.md), and then a test.

**How it showed.** The mirror missed an entry. Before it had caught up, the data disk failed and the node restarted. The trail was read from the mirror, without that entry and without an error.

**Cause.** The gap was known only in memory, and on the disk that is gone.

**Why it stays.** The disk that is left was failing when the entry was written, so it can hold no sign of it. Its bytes are those of a trail without a gap, and no reader can tell the two apart.

**Considered.** Refusing calls while one disk fails would let one full disk stop a revocation. Failing every read from one disk after a restart would only last until the other is replaced, and then the gap is unseen again.
A count of each node's entries in the run log would show it, but is a new entry for every read of a record, which an office that is cut off cannot log.
None of these was built. No fix exists as long as a node that is cut off may answer with one disk, since the entry's only trace is then on that disk.

**Cost.** None, as nothing was changed.

**Test.** `AuditTrailTest.norAfterARestart`, which is expected to fail. There is no script.

Status: open
