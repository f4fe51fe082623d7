# 2461: A confirmed cluster of two survives distinct on its grown cluster

**Found by.** A reader of the fix of [2270](2270.md).

**How it showed.** Two records were confirmed, a third joined, and all three were marked distinct. The two kept their findings. Nor did *distinct* on a cluster that had shrunk to two void the confirmation of the three.

**Cause.** Voiding went by a subject's size, and two records always counted as a pair with a verdict of its own.

**Fix.** It goes by whether the verdict was given on a whole cluster. A verdict from below cluster version 4 does not record that, and stays a pair's, so the upgrade changes no finding.
That is what its auditor was promised: in 0.5.0 and 46065827, a cluster of two and its pair shared one verdict, which a larger cluster's did not override. The manual says so.
Both of their manuals have: "A pair stays confirmed for as long as a verdict of *duplicate* on the pair itself holds, even if its cluster is marked *distinct*." So this is no remainder, and to void such a verdict would be a bug.

**Cost.** Reading a confirmed cluster of two now looks up the distinct clusters of its records, and a larger one looks for distinct pairs among its own. Neither was timed.

**Test.** `GrownClustersTest.distinctOnTheGrownClusterVoidsAConfirmedClusterOfTwo` and `distinctOnAClusterOfTwoVoidsALargerOnesConfirmation` failed before the fix. `anEarlierReleasesConfirmationOfTwoOutlastsDistinctOnTheGrownCluster` holds the earlier promise.

Status: fixed
