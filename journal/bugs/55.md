# 55. D, X and U stop moving on at the last listed partner

**Found by** the tester of the review page.

**How it showed.** In a cluster of three, further keys replaced the second pair's verdict, and the third pair was never reached.

**Cause.** The keys looked only for the next visible row.

**Fix.** `walk.js` asks the node for the next pair without a verdict: among the record's later partners, then the other records', then the next cluster. After the last one, or if the node does not say what is next, no pair stays on show.

**Cost.** One more call for each key in a large cluster.

**Test.** `KeysTest`, which fails on the old page. There is no script.

Status: fixed
