# 14. A run by hand fails because a later one is complete first

**Found by** the tester of the leads.

**How it showed.** The older run still needed an id from an absent office, and the later one superseded it.

**Cause.** The leader looked past a run by hand that was not complete.

**Fix.** It publishes no run that comes after an open one by hand.

**Cost.** A later night waits for that run, at most until its deadline.

**Test.** `SignatureJoinTest.aRunByHandIsWaitedForThoughALaterOneNeedsLess`, which fails without the fix. `leads_run_by_hand_fails_as_superseded` exits 0.

Status: fixed
