# 2820: An export of verdicts drops some of a selected cluster's

**Found by.** A tester of the page and exports, on real processes. The script was not kept.

**How it showed.** A cluster was confirmed, and one of its pairs marked distinct. Under `--office`, `--kind` or a filter by score that only another pair passed, the export had the cluster's row alone. So the distinct pair read as a duplicate.

**Cause.** A pair's verdict had to pass the filters by itself too, although the manuals of 0.5.0 and 46065827 say that verdicts follow their cluster. A first answer only added that exception to `--help`.

**Fix.** Only the cluster is selected. A limited auditor still gets only the pairs within reach.

**Cost.** A filtered export may have more rows than before.

**Test.** `FiltersTest.anExportOfVerdictsHasAllThoseOfASelectedCluster` failed before the fix.

Status: fixed
