# 2308: A key dropped the search

**Found by** a tester of 46065827, in Chromium. D on a result opened an unrelated cluster.

**Cause.** The keys knew only the list of clusters.

**Fix.** The address holds the place in the results. The keys go to the next result in another cluster, and pass over clusters that were just judged.

**Cost.** None.

**Test.** `WalkTest`.

Status: fixed
