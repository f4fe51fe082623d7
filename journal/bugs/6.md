# 6. A foreign run log just after the founding stops the cluster

**Found by** the check of the known issues.

**How it showed.** With one own log, one foreign and one empty, the voters waited for an operator.

**Cause.** Counting cannot tell them apart.

**Fix.** Where all voters answer and counting decides nothing, a doubted log (see [5](5.md)) yields to one that is not.

**Cost.** One small file on each voter.

**Test.** `DivergedLogTest.aForeignLogBesideOneOwnAndOneEmptyIsSetAside`. `known_H1_foreign_log_after_founding_stops_the_cluster` exits 0.

Status: fixed
