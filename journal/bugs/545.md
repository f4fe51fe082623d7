# 545. MariaDB cut a recursion inside a stored function, and `sync` saved the result

**How it showed.** A view of 1,050 rows, which a function with a recursive query chose, gave 1,001 rows with exit 0. A later pass would delete live rows' records.

**Cause.** The function's `RETURN` clears its warnings, so no client sees the one that [472](472.md) relies on.

**Fix.** A source that calls a stored function needs `--trust-functions`, unless the session has no limit on recursions. To prepare a query, a new session looks up its functions in `mysql.proc` and reads no other row, so `Handler_read_key` tells, at any depth of views and with any rights.

**Tried or considered.**
- Reading the catalog. A user who may only select from a view sees neither its text nor its functions, so every such view would be refused.
- The `Com_` counters. They count statements, and a function may have only assignments and a `RETURN`.
- Lifting the limit. A cycle in the data would then fill the disk of the office's server.

**Cost.** Up to six short statements a reading, and the option for every source with a function. MySQL fails a recursion that is too long, so it is not checked.
Two things stay unseen. One is a value that a function cuts at `group_concat_max_len`, 16 MiB in this session, or at `max_allowed_packet`. The other is a function that the session has called before, in `init_connect` or behind a pool that does not reset it.

**Test.** `SyncMariaDbTest.aRecursionThatIsCutWithinAFunctionDeletesNothing`.

Status: fixed
