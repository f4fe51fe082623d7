# 2800. A slow remote view fails every pass under `--remote-tables`

**Found by** a reviewer of the fix of [2590](2590.md), with which it came.

**How it showed.** A query's condition made a remote view quick. Each pass exited 5, saying that a table may have been refilled.

**Cause.** To lock a foreign table, `RemoteLocks` read one row of it without that condition, and took a timeout for a lock that was lost.

**Fix.** After a timeout it sends `LIMIT 0`, which locks the view's tables and reads nothing. That counts only if the plan shows that the remote server gets the limit.

**Cost.** Each pass still spends about 2 s on such a view. If the source's query skips it, what its functions read is not locked.

**Test.** `SyncPostgresTest.aRemoteViewThatIsSlow...`, which failed without the fix.

Status: fixed
