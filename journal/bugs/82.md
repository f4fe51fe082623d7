# 82. One row of invalid text in PostgreSQL stops every pass

**Found by** the tester of the clients.

**How it showed.** The server failed the query, and no row was named.

**Cause.** It converts each value to UTF-8 as it sends it.

**Fix.** In `SQL_ASCII`, and in encodings of one byte that have gaps, the query tests each value and holds back the bad ones. MariaDB's invalid text is now skipped too.

In the `EUC` encodings the query is first converted on the server. If that fails, the characters that the rows use are listed as bytes, and the bad ones are found by halving.

**Tried or considered.** The gaps of the `EUC` encodings are too many to ask for one by one, and the server has no test that does not throw. Java's tables are not the server's.

**Cost.** Two tests of each value, where an encoding has gaps. In an `EUC` encoding the query runs once more, or twice if it has such a character.

**Test.** `SyncPostgresTest.aRowOfInvalidTextIsNamedAndSkipped` and `SyncMariaDbTest.skipsARowWhoseTextIsNotUtf8`. Both fail without the fix. `clients_postgres_bad_text_stops_all_rows` and `reports_postgres_bad_text_stops_pass` exit 0.

Status: fixed
