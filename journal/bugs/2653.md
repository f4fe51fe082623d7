# 2653. A leader exits when many new members join a large old cluster

**Found by** trying a [lead](../leads-bounds.md).

**How it showed.** A cluster grew by 100,000 records a night. In the fourth, a voter of 128 MB exited with `OutOfMemoryError`.

**Cause.** The new members and the rewritten cluster were each compared with the whole heap, and the leader holds both.

**Fix.** The members as they arrived count beside each segment, and segments are cut smaller. A night that cannot fit fails, and names the heap that it needs.

**Cost.** Such a night may be refused somewhat before it would have run out.

**Test.** `SmallVoterHeapTest.newMembersCountWithTheOldClusterThatTheyJoin`, which ran out of heap before.

Status: fixed
