# 2394: An audit calls a right run wrong during an erasure

**Found by.** The tester of the page and access.

**Cause.** An office erases a record before the results are rewritten, and an audit holds its result from its start. The record's true pairs then looked false.

**Fix.** Before it reports a disagreement, the voter confirms that no erasure is open and that the run's result is still the one that it read. Otherwise the audit fails, and asks for a repeat.

**Cost.** While an erasure stays open, an audit can pass, but cannot name what is wrong.

**Test.** `AuditDuringErasureTest`, which failed before the fix.

Status: fixed
