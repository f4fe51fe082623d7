# 35. Runs that are published together evict the judged run before its verdicts are carried

Found by: the tester of state.

How it showed: Seven waiting runs were published at once, and a verdict lapsed with its tokens unchanged.

Cause: The carrier looked for the judged versions in the kept runs, and took "not found" for "changed".

Fix: A word stores its cutoffs and digests, and needs no kept run. Without evidence it is pending, and does not lapse.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictModelTest`, which keeps two runs; `VerdictsTest.aVerdictAsTheLastReleaseLoggedItGainsItsFactsAndOutlastsItsRun`. The first of these failed when the fix was taken out of a copy: a word taken to differ once its run is gone.

Script: exit 0 on the fix.

Status: fixed
