# 124. A revocation that meets a full disk is never saved

**Found by** the tester of recorded histories.

**How it showed.** After a later restart without a link, the revoked writer wrote again.

**Cause.** Memory changed before the disk, and later fetches compared the memory. `KnownRoster` did the same.

**Fix.** A change holds in memory at once, but the node counts as told only once it is saved. It tries again every few seconds.

**Cost.** None measured.

**Test.** Two tests of a full disk in `ClusterCredentialsTest`. Both failed with the fix taken out. `history_revocation_forgotten_after_full_disk` exits 0.

Status: fixed
