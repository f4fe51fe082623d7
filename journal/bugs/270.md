# 270. With MariaDB's driver 3.4, `sync` saves other times than the database holds

**Found by** the last tester of the clients.

**How it showed.** A `TIMESTAMP` at midnight became the day before.

**Cause.** That driver sets the session's zone to the JVM's.

**Fix.** It is told not to, by `forceConnectionTimeZoneToSession`.

**Tried or considered.** `SET time_zone = DEFAULT` would also overrule a zone that the URL asks for.

**Cost.** None: it is one property, which the other drivers ignore.

**Test.** `MariaDbDialectTest` checks only the property, since the tests have another driver. The tester's script exits 0 with driver 3.4.1. The test fails with the fix taken out.

Status: fixed
