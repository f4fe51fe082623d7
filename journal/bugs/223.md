# 223. An office notes a load up to a write that it lacks

**Found by** reading the code, from a lead.

**How it showed.** It was not shown on real processes. After a rollback, a retried note could name later writes, by anybody, as the load's.

**Cause.** `SourceEndpoints.loaded` took any sequence number.

**Fix.** One beyond the store's end is refused, and the user is told to load again.

**Cost.** None.

**Test.** `LateWriteTest.aLoadIsNotNotedUpToAWriteThatTheOfficeLacks`, not run against the old code. There is no script.

Status: fixed
