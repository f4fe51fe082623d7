# 2478: Saving distinct again revives the confirmation that it had voided

**Found by.** The tester of the fixes of load and verdicts. It came with the fix of [2461](2461.md), and was never released.

**How it showed.** Three records were confirmed. One left, the other two were marked distinct, and it returned. When that verdict was saved again, all three had confirmed findings.

**Cause.** The new verdict was on a pair within a cluster. It replaced the one on the cluster of two, which alone voided the confirmation.

**Fix.** *Distinct* on a pair upholds the *distinct* on a cluster that it replaces, as of that one's time.

**Considered.** Logging the repeat as a cluster's verdict. An edit of its note would then void a confirmation that was given in between.

**Cost.** No format changes.

**Test.** Both cases of `GrownClustersTest.itStaysVoidWhenThatDistinctIsSavedAgainWithinIt` failed before the fix. `VerdictModel` had the same mistake.

Status: fixed
