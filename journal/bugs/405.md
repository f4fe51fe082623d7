# 405. Writes that took lost ones' numbers pass for them, if the office's note of them is gone

**Found by** reading the fix of [345](345.md), and shown on real processes.

**How it showed.** An office went back, and took writes while cut off. It was backed up, and that backup restored to new disks. `accept-loss` then counted those writes as surviving.
By 345, the loss is then stated too small, a changed cluster may not be new, and an interim result may have false pairs. Complete runs have the right pairs.

**Cause.** A backup did not say which of its writes were confirmed, and the voters keep only the office's last position and the kept runs' cutoffs. So a store that ends between two of those looks the same whether it has diverged or is only old.

**The first fix.** The backup of an office that has gone on without the voters names its last confirmed write, and `restore` notes that on both disks. And a store that has reached the last lost number, but lacks that write, has surely diverged, so its loss is stated from write 0.

**What that left.** Release 0.4.0 keeps no such note, and its commands drop the one in a backup. So the bug remained where it took the writes, saved or restored the backup, or accepts the loss.

**Tried and failed.** Counting no write as surviving on disks that no log has confirmed ended that too. But after an ordinary restore, a surviving record was then marked new.

**Fix.** No note is kept. A write counts as surviving only if a [branch](../branches.md) or a hash proves it, and branches are in the log, and so in every backup.

**Cost.** A loss among writes from before the first branch is stated from the last kept cutoff whose hash verifies, or from 0.

**Test.** `UnconfirmedWritesTest.orABackupOfThemIsRestoredToNewDisks` and `alsoIfAReleaseWithoutBranchesTookThem`.

Status: fixed
