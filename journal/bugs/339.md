# 339. The trail's repair holds up every call that is noted

**Found by** a lead: reads had waited 7 s during a repair.

**How it showed.** While a day was copied to a new disk, no record was shown and no change was taken.

**Cause.** The repair held the lock of the appends for a whole day's file, with a sync for every 100 lines.

**Fix.** The files only grow. So the repair notes their lengths under the lock, compares that much without it, and takes it again for each 100 lines. The lock is fair. A day stays marked if a copy misses an entry meanwhile.

**Cost.** New entries can stand before repaired ones in a file, as they already did after a gap.

**Test.** `AuditTrailTest.callsAreNotedDuringARepairAndEachCopyHasThemOnce` fails with the lock put back. Another covers an entry that is missed meanwhile. On real processes, while 1.5 million entries were copied to a new mirror on a busy machine, a read waited 30 s before the fix. After it 1,279 reads were answered, the slowest in 1.3 s, and both copies had the same lines.

Status: fixed
