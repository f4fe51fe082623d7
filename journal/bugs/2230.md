# 2230. A MariaDB replica without GTIDs need not log what it is sent

**Found by** a tester of 46065827.

**How it showed.** It was a lead from reading the code.

**Cause.** A replica was known only by `gtid_slave_pos`, which a replica of MySQL leaves empty.

**Fix.** A running replication thread counts too.

**Test.** `FollowMariaDbTest.aReplicaWithoutGtidsMustLogWhatItIsSent`.

Status: fixed
