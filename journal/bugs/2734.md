# 2734. Former voters that kept nothing can be founded as a second cluster

**Found by** the fix of [2330](2330.md), of which it is the remainder.

**How it shows.** Three former voters lose both disks and their key folders, and an operator founds them while all other members are down. They then say that no run is complete, although the real voters have one.

**Cause.** They hold only the founding file, as on the first day, and nobody answers who could contradict it.

**Why it is not fixed.** A first founding would have to wait for members that do not vote, and so would that of every new cluster. The second cluster completes no run, and the real voters keep their seats.

**Test.** `FormerVotersTest.norDoTheyDenyTheRealVotersRunsThen` is expected to fail.

Status: open
