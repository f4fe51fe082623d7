# 405. Writes that took lost ones' numbers pass for them, if they come back from a backup

**Found by** reading the fix of [345](345.md), and shown with real nodes in one JVM.

**How it shows.** An office goes back, and takes writes while cut off. It is backed up, and that backup is restored to new disks. `accept-loss` then counts those writes as surviving.
By 345, the loss is stated too small, a changed cluster may not be new, and an interim result may have false pairs. Complete runs have the right pairs. By the code, it is the same if the office took the writes under 0.4.0, or a voter of 0.4.0 accepts the loss.

**Cause.** A backup does not say which of its writes were confirmed, and the voters keep only the office's last position and the kept runs' cutoffs. So a store that ends between two of those looks the same whether it has diverged or is only old.

**Fixed in part.** A store that has reached the last lost number, and lacks that write, has surely diverged. Its loss is now stated from write 0.

**Considered.** Counting a write as surviving only up to a kept cutoff that the store passes would end the bug. But every ordinary restore would then state surviving writes as lost, mark their clusters new, and drop their pairs with absent offices from interim results.
Putting the confirmed position into the backup changes its format, and does nothing for backups that exist. Neither was built.

**Cost.** None for a store that is only old.

**Test.** `UnconfirmedWritesTest.orABackupOfThemIsRestoredToNewDisks` is expected to fail. The test after it has the part that is fixed.

Status: open
