# 2654. Two partly cut-off voters pass the lead to each other

**Found by** the tester of the operator's tools.

**How it showed.** Each of two voters could not reach one office. The third reached all, but never led, and the run missed its deadline.

**Cause.** The fix of [2370](2370.md) took the first voter in hash order that reached the awaited office.

**Fix.** It takes the next in a ring. A voter that reaches everybody is always a candidate, so none passes over it.

**Cost.** None.

**Test.** `CutOffLeaderTest.twoVotersThatEachMissAnOfficeLeaveTheLeadToTheThird`. It also passed in its one run without the fix, perhaps for who led first.

Status: fixed
