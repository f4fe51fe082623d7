# 266. A scheduled night that waits becomes a rerun if the start is moved

**Found by** the tester of the core.

**How it showed.** The night was counted against the night before last, so yesterday's pairs were new again.

**Cause.** The fix of [10](10.md) dated it by the new schedule, under which its start had never been scheduled.

**Fix.** That rule holds only for runs by hand that cover no waiting night.

**Cost.** None.

**Test.** `RetentionTest.aNightThatWaitsWhileTheStartIsMovedStaysANight`, which fails with the fix taken out.

Status: fixed
