# 64. Two users' tables of one name are one source

**Found by** the tester of the clients.

**How it showed.** Each deleted the other's records. So did two machines that each follow a table at `localhost` or one SQLite path.

**Cause.** The name's hash left out the user and the id's columns, and a URL need not name one database.

**Fix.** The name covers both, and the URL's options that choose a schema or role. A file that holds one source twice is refused.
A version's tag in the log now also holds an origin: what the server says of itself, and the machine where the URL is local or the server says nothing. A pass that lists records of its name under another origin refuses, even with `--force`.
`--replaces NAME@ORIGIN` takes over just that origin, so it does no harm if it is left in a file. `--origin` is for databases whose facts change in everyday use.

**Tried or considered.** The origin cannot be in the name, which a source needs also when it cannot connect. In the register it would be in no backup, and two first passes could race for it; in the tag, neither pass can delete what the other wrote.
A SQLite file's own inode would refuse every nightly export. The server's identifier alone is shared by machines from one image.

**Limits.** A clone that keeps host name, machine id and disk is the same as its original after a restart, to any program. Release 0.4.0 noted no origin, so the first machine to pass after the upgrade gets its records, and the second is refused.

**Cost.** Names change once. A move, a `pg_upgrade` or a MariaDB failover needs one pass with `--replaces`, which sends every row.

**Test.** `SyncPostgresTest.tablesOfOneNameInOtherSchemasAreOtherSources` and `anotherServerAtTheSameAddressChangesNothing`; `SyncSqliteTest.aFileMayNotHoldOneSourceTwice` and `anotherDatabaseAtTheSamePath...`. Seen to fail without the fix. `leads_two_users_tables_taken_for_one` exits 0.

Status: fixed
