# 2471: A filter keeps a large cluster that has no fitting pair

**Found by.** It was admitted in the manual of 46065827.

**How it showed.** A cluster of 1,200 was listed under an office and a score that none of its pairs had together. *Judge all* would have judged it.

**Cause.** The search gave up after 500,000 pairs, and kept the cluster.

**Fix.** It goes on to the end. It reads the listed pairs once, and passes over a block whose histogram lacks the scores.

**Cost.** At worst it compares each wanted record with its whole block. That was not timed.

**Test.** `FiltersTest.aLargeClusterIsSelectedOnlyIfOneOfItsPairsFits` failed before the fix.

Status: fixed
