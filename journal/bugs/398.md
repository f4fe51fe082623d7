# 398. `trail` exits 0 without a node whose disk gives I/O errors

**Found by** the tester of the fixes to access and erasure.

**How it showed.** An office had both copies on one disk, where even `stat` failed. `trail` showed none of its 5 reads, and exited 0. Also, a mirror that had missed entries stood in for an unreadable folder.

**Cause.** `Files.isDirectory` and `Files.isRegularFile` answer false for any error, so the reader of [359](359.md) saw an empty copy and no failure.

**Fix.** Only `NoSuchFileException` means absence. A copy stands in for a failed one only if it has the day, and has missed no entry that still awaits its repair. `trail` exits 5 for such a node whether or not it had sent a line; it was 8 if not.

**Cost.** A count in memory for each day with a gap. A restart forgets it, so a gap from before [goes unnoticed](411.md) if the other copy's length cannot be read either, as when that disk is lost.

**Test.** Three in `AuditTrailTest`, from `twoFoldersThatCannotBeEnteredAreNoEmptyTrail` on. All failed before the fix. The tester's script exits 0.

Status: fixed
