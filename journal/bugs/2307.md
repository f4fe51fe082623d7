# 2307: The keys left pairs of a cluster unjudged

**Found by** a tester of 46065827, in Chromium. After Next under Records, D moved on with 19 of 24 pairs judged.

**Cause.** The search for an open pair began at the page of records on show, and never looked before it or outside a narrowed list.

**Fix.** When that search ends, a second one covers the whole cluster.

**Cost.** One more pass over the records before such a cluster is left.

**Test.** `WalkTest`.

Status: fixed
