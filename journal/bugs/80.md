# 80. No pass succeeds over a busy SQLite database in WAL mode

**Found by** the tester of the clients.

**How it showed.** Each save spoilt a reading without locks.

**Cause.** An application that connects for each save makes a checkpoint as it closes. A reading with locks would have left `-wal` and `-shm` files of the wrong owner.

**Fix.** A pass takes SQLite's shared lock on the file itself, which needs only the right to read. The application then makes no checkpoint as it closes, and cannot remove its files. So a plain reading is seldom spoilt, and where the files exist, SQLite can use them with no risk of making them anew.

**Tried and failed.** Reading with locks only as the owner or root, or waiting for the `-wal` file, left out a user who may write to the folder: the file could go between the look and the opening. Deleting a wrong one would race with a save.

**Cost.** A save during a pass leaves the application's own `-wal` file until it next closes, as with any reader.

**Test.** `SqliteDialectTest.anApplicationThatConnectsForEachSaveSpoilsNoReading`. Seen to fail without the fix. `clients_sqlite_in_use_never_passes` exits 0. So did 20 passes by a second user, in a folder open to all, beside up to 500 saves a second, with and without checkpoints; none left a file of its own.

Status: fixed
