# 132. Records that are read while the data disk is full never reach the trail

**Found by** the tester of access.

**How it showed.** Both reads gave 200, and `trail` exited 0 without them.

**Cause.** An entry that could not be written went to the node's log, and was forgotten.

**Fix.** The mirror takes the entry. If neither disk does, a read gets 507, and a change 503, so that a client tries another voter.

**Tried or considered.** A marker of the gap needs room too, or is lost with a restart.

**Cost.** A node whose two disks are both full shows no record and gives no backup until there is room.

**Test.** `AuditTrailTest` and `CallTrailTest`. They were not run against the old code. `access_reads_on_full_disk_missing_from_trail` exits 0.

Status: fixed
