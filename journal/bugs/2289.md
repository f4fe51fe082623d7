# 2289. A MariaDB view is refused once under a named time zone

**Found by** the tester of the fixes to load and sync.

**How it showed.** The first pass exited 2 with "This session was used before". The next one worked.

**Cause.** The first session that names a zone reads it from tables, and any look-up counted as earlier use.

**Fix.** A session that begins with look-ups is closed, and one more is opened. The server has kept the zone by then. `init_connect` runs again, so it is still refused.

**Cost.** Two short queries for each connection, and a second connection where the first was used.

**Test.** `SyncMariaDbTest.theFirstSessionUnderANamedZoneMayRunAQuery`.

Status: fixed
