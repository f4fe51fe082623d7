# 186. An adopted office keeps the old cluster's roster

**Found by** the tester of the operator's tools.

**How it showed.** It answered revoked keys and refused new members, while `status` said that it was told.

**Cause.** A node ignored any roster with a lower version than its own, and said that it had it.

**Fix.** `restore --adopt` deletes the node's copies of the roster and the credentials. A node that is shown a lower version checks in, and takes what a quorum confirms. That also covers voters that begin again without a backup.

**Cost.** None measured.

**Test.** `StaleRosterTest.anOfficeFollowsARunLogThatHasBegunAgainBelowItsRoster` and one in `BackupCommandTest`. Both failed with the fix taken out. The tester's script exits 0.

Status: fixed
