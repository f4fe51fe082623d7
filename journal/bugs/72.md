# 72. `timestamptz` is written in the zone of PostgreSQL's log

**Found by** the tester of the clients.

**How it showed.** A deed filed at midnight moved to the day before.

**Cause.** The driver hides the server's zone, and `log_timezone` stood in for it.

**Fix.** `PostgresZone` takes the role's or database's setting, or for a superuser the server's files. Otherwise it has the server hash the rows in three zones, and asks for `--zone` if they differ.

**Tried or considered.** The driver always sends a zone when it connects, and the session then shows only that one, also as its reset value.

**Cost.** Other users need `--zone` for instants. Without it, a view or query runs three more times on each pass.

**Test.** `SyncPostgresTest.theServersZoneIsFoundOrAskedFor`. It fails without the fix. `clients_postgres_zone_is_the_logs` and `reports_postgres_zone_from_log` exit 0.

Status: fixed
