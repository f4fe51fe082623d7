# 326. A second stall lets a chunked upload undo later writes

**Found by** the tester of the clients.

**How it showed.** A correction and a deletion during the first stall were undone after a second one.

**Cause.** The fix of [320](320.md) kept only the last stall's time.

**Fix.** It keeps the first.

**Cost.** Once a stream without a token has stalled, it gets `NOT_READY` for any later write to one of its records, as the manual already said.

**Test.** `LateWriteTest.aSecondStallDoesNotHideTheFirst`. It fails with the fix taken out. The tester's script exits 0.

Status: fixed
