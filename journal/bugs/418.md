# 418. `sync` mixes two SQLite exports if one is copied over the file during a pass

**Found by** the tester of the clients.

**How it showed.** A pass deleted the records of 50 rows that were in both exports, and exited 0. Release 0.4.0 has it too.

**Cause.** `cp` ignores SQLite's locks, and only an idle database in WAL mode was watched for changes.

**Fix.** Without WAL, SQLite writes nothing to the file under a reader's lock. So the file's size and time are taken under that lock, and the pass reads again if they change. A file that is renamed into place spoils nothing.

**Limit.** In WAL mode a checkpoint looks just like a copy. So a copy goes unseen while the `-wal` file is there, and during a second reading by the file's owner.

**Cost.** None.

**Test.** `SqliteDialectTest.anExportSpoilsAReadingOnlyIf...`, which fails without the fix, and `withoutWalASaveWaits...`. The tester's script exits 0, as does its control.

Status: fixed
