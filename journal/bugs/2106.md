# 2106: An overruled confirmation returns as fixed and reopened findings

**Found by.** A tester of 46065827.

**How it showed.** Three records were confirmed, and then judged distinct with a fourth. After the fourth was edited and one of the three deleted, clerks got findings.

**Cause.** Lapsed confirmations had their own test for being overruled, which wanted the distinct verdict to last as long as the confirmation.

**Fix.** Both places now ask `SubjectHistory.overrules`, and share one index of distinct clusters.

**Cost.** See [2107](2107.md).

**Test.** `GrownClustersTest.norDoesItGiveFixedOrReopenedFindings`.

Status: fixed
