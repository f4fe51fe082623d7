# 2734. Former voters that kept nothing can be founded as a second cluster

**Found by** the fix of [2330](2330.md), of which it is the remainder.

**How it shows.** Three former voters lose both disks and their key folders, and an operator founds them while all other members are down. They then say that no run is complete, although the real voters have one.

**Cause.** They hold only the founding file, as on the first day, and nobody answers who could contradict it.

**Fix.** A founding is a change like any other, and a log that names no [witnesses of the run log](../witnessing-the-run-log.md) takes every member for one. So it is served only once half of those that do not vote hold it, and they refuse voters that are not theirs.

**Cost.** A new cluster answers no client until half of its other offices are up, or a voter is trusted.

**Test.** `FormerVotersTest.norDoTheyDenyTheRealVotersRunsThen` failed before.

Status: fixed
