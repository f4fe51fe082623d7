# 76. A silent MariaDB connection stops all sources

**Found by** the check of leads.

**How it showed.** No pass followed, for an hour.

**Cause.** Only PostgreSQL had a timeout.

**Fix.** MariaDB and MySQL get the same ten minutes. Any other driver reads under a `Watchdog`, on a thread that can be left behind.

**Tried or considered.** `setNetworkTimeout` is optional for a driver, and does not cover connecting.

**Cost.** A slower query needs `socketTimeout`.

**Test.** `WatchdogTest`, of new code. No unit test waits for MariaDB's default. `leads_silent_mariadb_stops_all_sources` exits 0.

Status: fixed
