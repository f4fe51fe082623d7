# 208. MariaDB's `sql_select_limit` makes `sync` delete live rows

**Found by** the tester of the clients.

**How it showed.** A pass read 4,600 of 5,000 rows, and deleted the rest.

**Cause.** The server cuts a result short without an error.

**Fix.** The query has a limit of its own, which comes first, and the statement's own maximum is cleared.

**Cost.** None.

**Test.** `SyncMariaDbTest.theServersLimitOnResultsHidesNoRow`. It fails without the fix. The tester's script exits 0.

Status: fixed
