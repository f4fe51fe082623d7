# 394. `sync` of a foreign table deletes live rows' records while the remote table is refilled

**Found by** the tester of the last fixes.

**How it showed.** As [325](325.md), through `postgres_fdw`. The next pass brings the records back. Release 0.4.0 has it too.

**Cause.** That wrapper takes its remote snapshot before the remote locks, and gives an empty table to any client. The check of 325 sees only the local catalog.

**Fix.** Nothing at the local server can show a remote refill, so the source is refused unless it has `--remote-tables`: if it read a foreign table, or is a view or query in a database that has `dblink`.
With the option, the operator vouches that no remote table is refilled during a pass, and the safeguards of 0.5.0 stay. A reading deletes only what a second reading lacks too.
If the second has such a row, the pass starts again. The third time it takes those rows from the second reading, since in a busy view some may always come back.

**Tried or considered.** Refusing all deletions would stop every such source from following its table. Asking in the snapshot whether the foreign table is empty misses one remote partition, needs a right to that table, and under another user mapping could deadlock with a waiting refill.

The second reading alone, which was the fix of 0.5.0, left a refill that meets both readings, a first pass beside other rows (see [438](438.md)), blanked values of a joined table, and `dblink`.
Refusing only the views that call `dblink` would need the bodies of functions, which may build their SQL as they run.

**Cost.** Such sources stop, with nothing changed, until they get the option. With it, a pass that has something to delete reads such a source twice, and at worst six times.

**Test.** `SyncPostgresTest.aForeignTableThatIsRefilledInOneTransaction...` and `aRowThatAnyReading...`, which fail without the second reading. On real processes, a foreign table beside a local one lost 50 records before, and now only that of a row that was gone.

For the refusal: `aForeignTableThatIsRefilledDuringEachReading...`, `aFirstPassNeverSavesPart...` and `besideDblink...`.

Status: fixed
