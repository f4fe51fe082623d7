# 2155. A long-deleted record's signature outlasts its erasure

**Found by** a tester of 46065827.

**How it showed.** After the office had compacted its store, `erase` exited 0, and the owner's file still had the signature.

**Cause.** An id that neither the store nor the voters knew was taken for a mistyped one. Owners keep dead rows longer than stores keep dead versions.

**Fix.** The office tells its store's horizon. If it has compacted, or is retired, the erasure goes all the way even without a trace. The log then keeps a settled debt for that id and horizon, so that repeats only ask the members that were away. A first try keyed that by the deletion's sequence number, which moves with every write of the office.

**Cost.** At an office that has compacted, a mistyped id fails the unfinished runs and costs a resend. So does a repeat after a further compaction. One optional field in the office's answer.

**Test.** `EraserTest.aRecordThatWasCompactedAwayIsErasedAtTheMembersButOnlyOnce`.

Status: fixed
