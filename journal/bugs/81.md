# 81. An edit of the URL leaves an empty table's old source behind

**Found by** the tester of the clients.

**How it showed.** Runs waited for a source that could never be fresh.

**Cause.** The name hashed the whole URL.

**Fix.** Options that only tune the connection are not part of it. After a move of the server, a new source's first pass names the one with the same prefix, and `--replaces`.

**Cost.** None.

**Test.** `SyncPostgresTest.aTableStaysOneSourceWhenItsUrlGainsAnOption`, which fails if the whole URL is in the name. `clients_url_edit_with_empty_table_stops_runs` exits 0.

Status: fixed
