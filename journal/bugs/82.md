# 82. One row of invalid text in PostgreSQL stops every pass

**Found by** the tester of the clients.

**How it showed.** The server failed the query, and no row was named.

**Cause.** It converts each value to UTF-8 as it sends it.

**Fix.** In `SQL_ASCII`, and in encodings of one byte that have gaps, the query tests each value and holds back the bad ones. MariaDB's invalid text is now skipped too.

**Tried or considered.** In the `EUC` encodings the gaps are too many to ask for, and the server has no test that does not throw. There such a character still stops the pass, and changes nothing.

**Cost.** Two regular expressions for each value, in those encodings only.

**Test.** `SyncPostgresTest.aRowOfInvalidTextIsNamedAndSkipped` and `SyncMariaDbTest.skipsARowWhoseTextIsNotUtf8`. Both fail without the fix. `clients_postgres_bad_text_stops_all_rows` and `reports_postgres_bad_text_stops_pass` exit 0.

Status: open. The reported case is fixed. It remains for a character without a Unicode form in an `EUC` encoding. `SyncPostgresTest` shows it.
