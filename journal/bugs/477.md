# 477. Outside WAL mode, `sync` waits only 3 s for SQLite's lock

**How it showed.** A pass exited 5 beside a writer's longer transaction.

**Cause.** That is the driver's default, which also overrode `?busy_timeout=` in the URL.

**Fix.** It waits 30 s in either mode, or what the URL says.

**Test.** `SyncSqliteTest.aLockedDatabaseIsWaitedFor...`.

Status: fixed
