# 80. No pass succeeds over a busy SQLite database in WAL mode

**Found by** the tester of the clients.

**How it showed.** Each save spoilt a reading without locks.

**Cause.** All three readings were made in the same way.

**Fix.** After a spoilt reading, the file's owner or root reads with locks. A user who cannot write to the folder waits for the application's `-wal` file, and holds it; that was tried with five saves a second.

**Tried or considered.** Any other user could leave a `-wal` file that the application cannot write, and deleting it would race with a save. That user still fails, and is told to run as the owner.

**Cost.** One wasted reading.

**Test.** `SqliteDialectTest`. It was not run against the old code, which lacks the calls that it makes. `clients_sqlite_in_use_never_passes` exits 0.

Status: open. The reported case is fixed. It remains for a user who does not own the file but may write to its folder. No test shows it, since it needs a second user.
