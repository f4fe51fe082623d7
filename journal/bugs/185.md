# 185. A SQLite BLOB column is saved as garbled text

**Found by** the tester of the clients.

**How it showed.** It was not refused if its first row held text.

**Cause.** The driver takes a column's type from the first row.

**Fix.** A column that is declared `BLOB` is always refused.

**Cost.** One that holds only text needs a `CAST` in a query.

**Test.** `SyncSqliteTest.refusesAColumnOfBytes`. It fails without the fix. The tester's script exits 0.

Status: fixed
