# 2801. Behind PgBouncer in transaction mode, passes fail

**Found by** a tester of 46065827, for `--follow`. With several sessions in the pool, plain passes of a table failed too.

**How it showed.** Exit 2, with `prepared statement "S_1" already exists`, or `does not exist`. Nothing was changed.

**Cause.** The driver names a statement that is used often, and a named one stays in a session that the pool hands on.
`prepareThreshold=0` alone did not help: the driver always names a statement that is only described, which is how `sync` learnt a table's columns.

**Fix.** That option is always set, and the columns come from the table's row type, which needs no right to them either.

**Cost.** The server plans each small query of the catalog anew. CI installs PgBouncer.

**Test.** `FollowPostgresTest.worksBehindAPool...`, with PgBouncer 1.18, which failed without the fix, with and without following.

Status: fixed
