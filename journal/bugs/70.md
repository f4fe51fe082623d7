# 70. A MariaDB URL that asks for TLS reads in clear text

**Found by** the tester of the clients.

**How it showed.** `?sslMode=verify-full` saved the rows of a server without TLS.

**Cause.** Any option with such a name turned the default off, and version 2 of the driver ignores all but `useSsl`.

**Fix.** `MariaDbDialect` reads what the URL asks for, and says it in the words of each driver. Another driver must list the option that the URL names, and `tcps` counts only as Oracle's protocol.

**Tried or considered.** In version 3, `useSsl` overrides `sslMode`, so the weaker modes need their own older options too.

**Cost.** A URL with `useSSL=true` is now verified by MySQL's driver too.

**Test.** `SyncMariaDbTest.aUrlThatAsksForTlsGetsItUnderAnySpelling`. It fails without the fix. MariaDB's drivers 2.7.6 and 3.5.3 and MySQL's 8.4.0 were each tried against a server without TLS and one with a self-signed certificate. `clients_mariadb_verify_full_is_clear_text` exits 0.

Status: fixed
