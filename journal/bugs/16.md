# 16. A write that was given up undoes a later one

**Found by** the check of the known issues.

**How it showed.** A paused node woke with an abandoned write and its correction in its sockets, and saved them in either order.

**Cause.** Only attempts under one idempotency key were ordered.

**Fix.** Every write of the commands takes a fencing token first, and the store applies a record's writes in the order of their tokens. This covers batches of `load` and `sync`. See [the design](../write-guard.md).
A write without a token is dropped if its client's end of file is in the socket when it is committed; that is behind all that was sent, so the first 5 MiB of a bulk write are read before any is saved.
It is also refused, with a code that means "try again", if a write that arrived later has reached one of its records. A request arrives with its connection's acceptance, or on a used connection with its first byte.

**Tried or considered.** A sequence number as the only precondition misses a later write that changed nothing, such as the deletion of an absent record, which is acknowledged too.
Dating a request on a used connection from the answer before it would refuse a plain program that writes one record twice through a pool. Acknowledging an overtaken write without saving it would lose one that really came later.
Refusing a long upload for the writes beside it [starved it](295.md).

**Why no node can see the rest.** Take two histories. In the first, a client sends A, a proxy or a cut link holds all of it, the client gives up, sends B, and gets its answer; then A is delivered on a connection that stays open.
In the second, the client sends B, gets its answer, and then sends A. The node receives the same bytes on the same connections at the same times. The second must save A, or no record could be written twice; so the first saves it too.
Refusing A once does not help: a proxy may repeat it as a client would, and every write would fail once. A node that wakes with A and B waiting, either on a connection that was open before, is in the same place, since a socket does not say when its bytes came.
Only something in the request can tell the histories apart, which is what a token is.

**Second fix: demand the token.** Without one, a write is taken only if it creates a record or changes nothing. Any other gets 428 with a fresh token, which a client that gave up never uses. This is a [term of the credential](../credential-terms.md), so programs with older credentials go on.
A 307 to a URL with the token would spare most clients a change, but `curl --fail` exits 0 on it with nothing saved.

Refusing overwrites alone was not enough: a late create undoes a deletion that found nothing. So that deletion is logged, once, as a tombstone. It holds a hash in place of the id: erasure skips the log of an office that has no version of a record, and would have left the id there.
A repeat logs nothing, since a repeated write must not move the sequence number. The fence is now asked inside the commit, or a line that was refused would count as written, and cost a waiting writer its token.
A few quick runs let compaction drop a deletion. Remembering the last ones in memory failed at the next restart, and keeping all would grow the log and the heap without bound. So compaction carries the last 60,000 over, as tombstones.

**Cost.** One more round trip for each write or batch of the commands, up to 6 MB of heap, and fewer large writes at once in a small heap. Without a token, a client that half-closes gets `SUPERSEDED`, writers of one record at one time may have to try again, and so may a write on a connection that was opened ahead of need.
Eight writers with a new connection for each request were told to try again in 191 of 1,200 writes to one record, and in 7 of 1,200 to fifty records; each was measured once. A paused node that woke with two open connections kept the later write in 30 of 30 trials.

A program with a new credential needs a second call for each overwrite, or takes a token first.
The posting protocol bounds new versions by sequence numbers, so about as many deletions of absent ids as there are records now renew its order early. That costs a first run and no pair; an exact count would need a new message.

**Why the last case stays.** A late create of a forgotten id is the same bytes as a new one, so only a token for every create would close it.
Demanding one once an office has forgotten a deletion would make a program that only creates records fail months after it was installed. A filter of the forgotten ids would put that off, but needs a new stored format, and fills up too. Neither was built.

**Test.** `RequiredTokenTest` and `OnlyCreatesTest`; for plain writes, `WriteGuardTest` and `LateWriteTest`.

Status: fixed. Credentials with plain writes keep the first fix alone, and `status` names them. A create lands only if it is held up both for longer than the office keeps its runs and past 50,000 later deletions.
