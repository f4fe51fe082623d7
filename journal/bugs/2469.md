# 2469: A finding is in no list beside an old distinct part

**Found by.** A reader of 46065827, as a lead, and then the tester of histories.

**How it showed.** A record of a distinct cluster was confirmed with a new one. That was edited and still matched, but only the new one was reopened.

**Cause.** A distinct part cleared its records, and not just its pairs. And only one partner of each record was tried. The test model had the first mistake too, and a first reading took it for intended.

**Fix.** A record is reopened if it still matches any partner outside the distinct clusters.

**Cost.** A record whose first partner is in a distinct cluster is tried against the confirmed ones outside it.

**Test.** `GrownClustersTest.aDistinctPartHidesNoReopenedFindingWithANewMember` failed before the fix. `VerdictModelTest` now asks this of pairs.

Status: fixed
