# 16. A write that was given up undoes a later one

**Found by** the check of the known issues.

**How it showed.** A paused node woke with an abandoned write and its correction in its sockets, and saved them in either order.

**Cause.** Only attempts under one idempotency key were ordered.

**Fix.** Every write of the commands takes a fencing token first, and the store applies a record's writes in the order of their tokens. This covers batches of `load` and `sync`. A write without a token is dropped if its client's end of file is in the socket when it is committed. See [the design](../write-guard.md).

**Tried or considered.** A sequence number as the only precondition misses a later write that changed nothing, such as the deletion of an absent record, which is acknowledged too. For a client that sends no token there is no complete fix: over a cut link or through a proxy, its late request is byte for byte a new one. The end of file is behind all that was sent, so the first 5 MiB of such a bulk write are read before any is saved; one without a length is a stream, whose early lines are not covered.

**Cost.** One more round trip for each write or batch, about 4 MB of heap while writers overlap, and fewer large writes at once in a small heap. A client without a token that half-closes while it waits gets `SUPERSEDED`.

**Test.** `WriteGuardTest` and `LateWriteTest`, which fail with the checks taken out. `known_L7_late_write_undoes_a_later_one` exits 0.

Status: open. The reported case is fixed. It remains for API clients that send no fencing token, whose write arrives late over a cut link, through a proxy, or as the early lines of a bulk write without a length. `LateWriteTest` shows it. The commands, and clients with a token, are safe.
