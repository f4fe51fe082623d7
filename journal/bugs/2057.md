# 2057. Asynchronous commits are reported as unlogged

**Found by** a tester of 46065827.

**How it showed.** Scheduled passes named differences that the log did have.

**Cause.** A reading ended at the flushed log, but snapshots see such a commit earlier.

**Fix.** It first waits until what is inserted has been flushed, for at most three times `wal_writer_delay`.

**Cost.** Up to 0.6 s a reading by default, while an open transaction leaves the end of the log unflushed.

**Test.** `FollowPostgresContract.anAsynchronousCommitCountsAtOnce`.

Status: fixed
