# 359. One unreadable copy of a day hides a node's whole trail

**Found by** the tester of the operator's tools.

**How it showed.** One file could not be read on the data disk. The mirror had it whole, but `trail` showed nothing of that node, and exited 1.

**Cause.** The rest of [305](305.md): the repair passed over such a file, and the reader did not.

**Fix.** The other copy stands in, for a file or for a folder that cannot be listed, and an unreadable day goes to the repair, so that `status` names it. If that copy is shorter or fails too, the node sends what it could read and then fails, and `trail` names it.

**Cost.** An entry that only the unreadable copy has goes unnoticed if the other is at least as long, as when that disk is lost.

**Test.** `AuditTrailTest.aDayThatOneDiskCannotReadComesFromTheOther`, and the next for a shorter copy. Both failed before the fix. The tester's script exits 0.

Status: fixed
