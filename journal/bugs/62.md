# 62. Smaller false statements on the page and in exports

**Found by** the tester of the review page.

**How it showed.** Wrong runs in verdicts and histories; "5 clusters" that saved 0; a partial export with the full name; clusters listed with no fitting pair; an author for a mere assignment; a record counted twice in an interim result; records out of view; Sign out cut off.

**Cause.** Several small ones. The one of weight: each filter of pairs was applied to a cluster by itself.

**Fix.** A verdict keeps the run in which it was given, and each line of History names its run. *Judge all* counts what was beyond the user's offices. A limited user's files are named `within-OFFICE`. `ClusterFilters.withFittingPair` searches the larger clusters that the quick filters leave in doubt. An assignment's row has no author. Counts and lists of an interim cluster have each record once. The page scrolls to the records, and the header wraps.

**Cost.** Lists that combine a score with an office or kind read the pairs of clusters in doubt; this was not timed. A cluster stays listed if 500,000 of its pairs do not settle it. The filters of size still count versions in an interim result.

**Test.** `FiltersTest`, `KeysTest` and `VerdictPreconditionsTest`. The header was checked by a screenshot. There is no script.

Status: fixed
