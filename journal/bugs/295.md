# 295. A plain bulk write is refused at every try while clerks save single records

**Found by** the tester of the last fixes to writes.

**How it showed.** An export of 11 MB at 10 Mbit/s got 503 eight times, beside two saves a second. Release 0.4.0 took it.

**Cause.** The fix of [16](16.md) refused a whole request for any write to one of its ids within 5 MiB.

**Fix.** A request of several batches is refused only for a write between its connection and its head. After that, a body with a length is older than any other write, so such a line is left out and counted in `left`, as if it had been saved first. A chunked body's line may be the newer, and is saved.

**Cost.** A long chunked write that was given up could land late: see [320](320.md).

**Test.** `LateWriteTest.aLongUploadGetsThroughBesideAClerk` and `aLongUploadOnAConnectionFromBefore...`. The first fails without the fix. The tester's script exits 0.

Status: fixed
