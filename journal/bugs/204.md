# 204. Passing faults of a database exit 2

**Found by** the tester of the clients.

**How it showed.** A locked SQLite file and a full server passed for bad input.

**Cause.** Only two classes of SQLSTATE were known.

**Fix.** `DatabaseFailure` knows the others, SQLite's codes, MariaDB's numbers and JDBC's transient exceptions.

**Cost.** None.

**Test.** `aLockedDatabaseIsWorthAnotherTry` and `aServerWithNoFreeConnectionIsWorthAnotherTry`. Both fail without the fix. The tester's script exits 0.

Status: fixed
