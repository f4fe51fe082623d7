# 64. Two users' tables of one name are one source

**Found by** the tester of the clients.

**How it showed.** Each deleted the other's records.

**Cause.** The name's hash left out the user and the id's columns.

**Fix.** It covers both, and the URL's options that choose a schema or role. That also parts users under `--row-security`. A file that holds one source twice is refused.

**Tried or considered.** The database could say which table a name means, but a source needs its name also when it cannot connect. So two machines that each use `localhost` still look alike.

**Cost.** Names change once, and another user makes another source.

**Test.** `SyncPostgresTest.tablesOfOneNameInOtherSchemasAreOtherSources` and `SyncSqliteTest.aFileMayNotHoldOneSourceTwice`. Both fail without the fix. `leads_two_users_tables_taken_for_one` exits 0.

Status: open. The reported case is fixed. It remains for two machines that reach different databases by one URL, such as `localhost` or one SQLite path, with the same user, table and prefix. `SyncSqliteTest` shows it.
