# 476. `--query` fails on a SQLite column with an application's own collation

**How it showed.** "No such collation sequence", for a query that `sqlite3` runs. Views failed too.

**Cause.** SQLite looks up the collations of a subquery, even if it compares nothing.

**Fix.** Each missing collation gets a stand-in, and the pass is refused if one is called.

**Tried or considered.** Running the query bare would fetch excluded columns, and leave views failing. A stand-in that may be called would choose other rows than the application does.

**Test.** `SyncSqliteTest.anApplicationsOwnCollation...`.

Status: fixed
