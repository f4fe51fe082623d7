# 79. MySQL's driver holds the whole table

**Found by** the tester of the clients.

**How it showed.** 150,000 rows ran out of 64 MB.

**Cause.** It streams only with the fetch size `Integer.MIN_VALUE`.

**Fix.** It gets that size. PostgreSQL's `preferQueryMode=simple`, which has no cursors, is overridden.

**Cost.** None.

**Test.** `SyncPostgresTest.rowsAreStreamed` fails without the second part. The suite has no MySQL driver, so only the script tests the first. `clients_mysql_driver_reads_all_rows_into_memory` exits 0.

Status: fixed
