# 71. `sync` changes MariaDB's years, dates and times

**Found by** the tester of the clients.

**How it showed.** `1950-06-00` was saved as `1950-05-31`, and the year 2019 as a day.

**Cause.** The driver makes its text from Java's dates and numbers.

**Fix.** The server casts every value that is not text. The three drivers of 70 gave the same text for 16 types.

**Tried or considered.** Driver options mend only some types, and differ between drivers.

**Cost.** Such values change once, and ids that are made from them too.

**Test.** `SyncMariaDbTest.valuesAreTheDatabasesOwnText`. It fails without the fix. `clients_mariadb_dates_and_years_change` and `reports_mariadb_dates_changed` exit 0.

Status: fixed
