# 418. `sync` mixes two SQLite exports if one is copied over the file during a pass

**Found by** the tester of the clients.

**How it showed.** A pass deleted the records of 50 rows that were in both exports, and exited 0. Release 0.4.0 has it too.

**Cause.** `cp` ignores SQLite's locks, and only an idle database in WAL mode was watched for changes.

**Fix.** Without WAL, SQLite writes nothing to the file under a reader's lock. So the file's size and time are taken under that lock, and the pass reads again if they change. A file that is renamed into place spoils nothing.

**The narrow case of 0.5.0.** In WAL mode a checkpoint looks just like a copy, so a copy went unseen. But a checkpoint leaves the transaction's rows as they were.
If the file has changed, the query now runs again in the same transaction with an empty cache, and must give the same rows under the same schema. [Doubtful readings](../doubtful-readings.md) has the other options.

**Cost.** One more run of the query, if a checkpoint came during the reading.

**Test.** `SqliteDialectTest.anExportSpoilsAReadingOnlyIf...`, which fails without the fix, and `withoutWalASaveWaits...`; for WAL mode, `SqliteOverwriteTest`. The tester's script exits 0, as does its control.

Status: fixed
