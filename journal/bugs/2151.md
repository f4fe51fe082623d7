# 2151: A limited auditor sees a foreign record after an erasure

**Found by.** A tester of 46065827.

**How it showed.** Of the chain a, b, c, b was erased. The list then showed c to an auditor of a's office.

**Cause.** A lone foreign record was taken to be tied to a visible one, though an erased record may have been the tie.

**Fix.** An entity with an erased record is read through its graph.

**Cost.** None.

**Test.** `EntityApiTest.anErasedRecordTiesNothingToALimitedAuditorsOwn`.

Status: fixed
