# 2243: The list of fixed findings is short without a notice

**Found by.** The tester of histories. A confirmed record was deleted in the night of a stricter threshold, and its partner's office went down. The list was empty until the office was back.

**Cause.** Such records count as parted until their offices have told whether they were corrected. The notice covered only pending records of the result, which these have left.

**Fix.** They have an outcome of their own, `UNDECIDED`. While the leader waits for an office, a page of fixed findings that could have one says that it may grow, and its download gets `NOT_READY`.

**Cost.** That download waits for the absent office, unless it is for an office with no such record. No format changes.

**Test.** `UndecidedFindingsTest`. It fails without the fix. The tester's script and its control pass.

Status: fixed
