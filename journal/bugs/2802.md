# 2802. The cursor of the rolling slice keeps an erased id

**Found by** reading. It came with the slices of 2048, and was in no release.

**How it showed.** The key of a slice's last row was in the office's register, on both disks and in backups. An erasure does not touch the register, so the key stayed until the next good pass.

**Fix.** The office keeps the cursor only in memory.

**Considered.** Clearing it at an erasure would leave a pass that is under way to write it back.

**Cost.** The slices begin anew when the node restarts. If it does so more often than a round takes, only the scheduled full pass finds an unlogged change in the last rows of a busy table.

**Test.** `FollowBinlogContract.theKeyAtWhichTheNextSliceBegins...`, which failed without the fix.

Status: fixed
