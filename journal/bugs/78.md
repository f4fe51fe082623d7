# 78. Excluded columns are fetched, and exhaust the heap

**Found by** the tester of the clients.

**How it showed.** Scans of 600 KB stopped every pass.

**Cause.** The query was `SELECT *`, 500 rows at a time.

**Fix.** The columns are described first, and only the wanted ones are selected. A fetch has 8 rows at first, and then as many of the largest row so far as fit in 4 million characters, up to 128.

**Cost.** One more query, and four times the round trips to PostgreSQL. The first large rows after many small ones still come 128 at once.

**Test.** `aColumnThatIsLeftOutIsNeverRead` for PostgreSQL and MariaDB. Both fail without the fix. `clients_excluded_scans_exhaust_sync` exits 0.

Status: fixed
