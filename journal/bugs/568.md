# 568. A repeated erasure takes a sequence number

**Found by** the simulation of overlapping runs with erasures, in seeds 531 and 537.

**How it showed.** A run cut an office off at write 156, where clients had sent 155. The pairs were right.

**Cause.** Since the fix of [16](16.md), the repeat of a deletion was logged again once compaction had passed the first, so that its tombstone would last. An erasure that waits for an absent node is repeated after several runs.

**Fix.** A repeat is logged only if 10,000 other deletions have also followed the first. Compaction keeps 60,000 in place of 50,000, so every acknowledged deletion still outlasts 50,000 later ones.

**Tried or considered.** Writing nothing for an erasure whose id is not live. That write also ends the fencing tokens of late revivals, and a client's repeat would still have moved the position.

**Cost.** A fifth more tombstones.

**Test.** `OnlyCreatesTest.aRepeatedDeletionIsLoggedOnlyOnceTheFirstHasAged`. The store's model no longer allows for the second entry.

Status: fixed
