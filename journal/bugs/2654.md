# 2654. Two partly cut-off voters pass the lead to each other

**Found by** the tester of the operator's tools.

**How it showed.** Each of two voters could not reach one office. The third reached all, but never led, and the run missed its deadline.

**Cause.** The fix of [2370](2370.md) took the first voter in hash order that reached the awaited office.

**Fix.** It takes the next in a ring. A voter that reaches everybody is always a candidate, so none passes over it.

**Cost.** None.

**Test.** `CutOffLeaderTest.twoVotersThatEachMissAnOfficeLeaveTheLeadToTheThird`. Its first form passed without the fix, as it depended on who led first. Now each voter is the third in turn, and one of the three cases failed with the fix taken out.

Status: fixed
