# 710. A loss was stated too small after a snapshot of memory and a kill

- **Found by:** reasoning about [branches](../branches.md).
- **How it showed:** An office is resumed from a snapshot of its memory at write 3, although it had reached 9. It saves another 4 and 5, and is killed or backed up before a witness answers. The loss was stated from 5, not from 3.
- **Cause:** Only the process knew which of its writes were witnessed. The next one guessed that all were.
- **Fix:** Whenever more is witnessed, the store overwrites a mark, `witnessed`, beside each log. A backup begins with the same mark. The next process starts from the lowest mark of the log's last branch, or without one from that branch's start, and records that in its own branch.
  The mark is synced only at a stop, since an old one errs on the safe side.
- **What else was considered:** Each commit could carry the last witnessed write. But the last commit would never be covered, so every rollback to a backup would be stated one commit too large.
  Ending the branch before a backup needs no new format, but would keep a full disk from being backed up.
- **Cost:** One unsynced write of 69 bytes for each copy and report, after the acknowledgement. A loss is stated too large by the writes that awaited their witnesses when the disks were copied; for a copy of the raw device, by up to the half minute that the kernel may hold the mark.
- **Test:** `BranchesTest.alsoIfItNeverEndedItsBranch`. `RollbacksTest` still demands the exact write.

Status: fixed
