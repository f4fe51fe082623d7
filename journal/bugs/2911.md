# 2911. An unused `dblink` stopped the sync of a foreign table

**Found by** the tester of files, on real processes. It came with the fix of [2590](2590.md).

**How it showed.** In a database with that extension, each pass of a `postgres_fdw` table under `--remote-tables` exited 9 once a row had been deleted.

**Cause.** All but a local table counted as something that may call `dblink`. A foreign table has no query and no policy.

**Fix.** A source that is itself a foreign table is judged by its wrapper alone. Views and queries are guarded as before.

**Test.** `SyncPostgresTest.besideDblinkAForeignTableStillDeletesButAViewOfItDoesNot`, which failed without the fix.

Status: fixed
