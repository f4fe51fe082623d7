# 34. After an erasure, a verdict on a cluster is saved on another cluster

**Found by** the tester of results.

**How it showed.** A verdict on "run 1, cluster 3" with revision 0 landed on the former cluster 4, whose offices got findings.

**Cause.** An erasure gives a kept run another result with other cluster numbers, and every unjudged cluster had the revision 0.

**Fix.** Every call on a result takes `digest`, and gets 404 if an erasure has replaced that result. The page keeps it in the address. In a renumbered run (the run log has former digests), each revision is masked with a hash of its subject's records, and a write that rests on a number (verdict, withdrawal, assignment, erasing notes, `from`) needs the digest or such a revision. See `Renumbering`.

**Tried or considered.** A hash as the revision in every run would not stop writes that name no revision, and would break programs that send 0. Demanding the digest alone would break programs that list again and send the new revision.

**Cost.** A program that writes by cluster number with neither digest nor revision gets 409 in a renumbered run. The column `cluster` of a worklist from before the erasure cannot be used; its ids can.

**Test.** `VerdictPreconditionsTest` (not run against the old code, which lacks its parameters) and `TwoAuditorsTest`. `results_verdict_lands_on_other_cluster_after_erase` exits 0.

Status: fixed
