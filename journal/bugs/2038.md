# 2038. An emptied table loses all its records once one was put back

**Found by** a tester of 46065827.

**How it showed.** After a pass had put back a record that somebody deleted, `DELETE FROM` the table deleted all records with exit 0.

**Cause.** The checkpoint's count was a running sum that had the record's return, but not its deletion. So the deletions never equalled all.

**Fix.** The store counts each source's live records, and `GET .../sources/{source}/size` gives that. The guard asks for it after listing.

**Cost.** One or two more calls a pass. A node of an earlier release gives no count, so a newer `sync` makes only full passes there.

**Test.** `FollowContract.anEmptiedTableNeedsForceAfterARecordWasPutBack`.

Status: fixed
