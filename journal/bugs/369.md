# 369. After `voter trust` on an old disk, an erasure passed over an absent office that had become a voter

**Found by** reading the fix of [349](349.md), and shown on the run log's state only.

**How it showed.** After an epoch that may have lost entries, the log counted no other office as a possible former voter. By the code, an erasure then exits 0 while such an office is away with its run log.

**Cause.** The lost entries may hold the replacement that made it a voter. The same goes for voters that all begin empty and are not restored.

**Fix.** At either event, all members of that time count as former voters. A restart of all voters does not count.

**Cost.** That of 349, also after a `voter trust` that lost nothing: an erasure exits 5 while one of those offices is away. Lost entries that no voter can know of are [not covered](410.md): an only voter begins no epoch, and all disks may have gone back together.

**Test.** `LogStateTest.anyMemberMayHaveHadARoleInEntriesThatWereLost…` and the test after it failed before the fix. There is no script.

Status: fixed
