# 2369: A plan that is learnt again may inherit old amendments

**Found by.** A tester of 46065827, in the code. It was not seen on a cluster.

**Cause.** Pages of amendments name only their plan. If the very same plan came back and filled its first page, the second page of its earlier life changed the order of runs that were signed already.

**Fix.** A page counts only if it goes on from the one before.

**Test.** `AmendmentPagesTest`, which failed before.

Status: fixed
