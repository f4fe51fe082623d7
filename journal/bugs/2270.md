# 2270: `parts=true` leaves the verdict of a cluster of two

**Found by.** The tester of the manual.

**How it showed.** A judged cluster of two grew. Erasing and withdrawing its parts succeeded, but left the note and the findings.

**Cause.** A cluster of two is stored as its pair, and nothing told that it had been a whole cluster.

**Fix.** The verdict records that. Of an older one nobody can tell, so it stays a pair's, and both answers count what is left on pairs.

**Cost.** One byte for such a verdict, from cluster version 4 on.

**Test.** `GrownClustersTest.aPartCanBeWithdrawnOnceItsRunIsGone`.

Status: fixed
