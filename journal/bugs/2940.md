# 2940: A pair that was reopened under a stricter threshold was fixed by its confirmed texts

**Found by.** The tester of the fix of 2628.

**How it showed.** A pair of 0.935 is confirmed at 0.8, and the threshold rises to 0.95. An edit makes the two equal, so they are reopened. With the confirmed text back, both were listed and exported as fixed. Clusters did the same with a text that differs from the confirmed one.

**Cause.** There were two. `VerdictTracker.laterParting` looked at a match that ends under unchanged, stricter settings only for a cluster. And `Corrections` held a pair ended if it failed the last rules that had it, which were the stricter ones.

**Fix.** A pair is looked at too, while the chosen settings may hide it. A pair has ended only if it fails the rules under which the verdict last held, as the manual says. If those are forgotten, the last ones still count. So they do for a pair of 0.4.0 whose judged cutoffs are unknown.

**First attempt.** It never counted the last rules. Seed 10 of `VerdictModelTest` then failed: a pair that had been confirmed again under the stricter threshold was no longer fixed by an edit that ended it there. So the last rules still count for a pair that another confirmation had in the run before, if that is filed under one of these records. `aPairThatWasConfirmedAgainUnderAStricterSettingEndsUnderIt` has the case.

**Cost.** Such a pair's offices are asked once more, in the night in which its match ends.

**Test.** `ShrunkClustersTest.aRecordThatWasReopenedUnderAStricterSettingIsNotFixedByIt`. All three cases failed before the fix.

Status: fixed
