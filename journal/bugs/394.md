# 394. `sync` of a foreign table deletes live rows' records while the remote table is refilled

**Found by** the tester of the last fixes.

**How it showed.** As [325](325.md), through `postgres_fdw`. The next pass brings the records back. Release 0.4.0 has it too.

**Cause.** That wrapper takes its remote snapshot before the remote locks, and gives an empty table to any client. The check of 325 sees only the local catalog.

**Fix.** In part. The wait of [393](393.md) reaches the remote server if the whole query is sent there. And a reading that used a foreign table deletes only what a second reading lacks too.
If the second has such a row, the pass starts again. The third time it takes those rows from the second reading, since in a busy view some may always come back.

**Tried or considered.** Refusing all deletions would stop every such source from following its table. Asking in the snapshot whether the foreign table is empty misses one remote partition, needs a right to that table, and under another user mapping could deadlock with a waiting refill.

**What remains.** A refill that meets both readings. One that meets a pass which has other rows and none of that table's records yet, so that they come a pass late; see [438](438.md). One that empties only a joined table, so that values go and no rows. And `dblink`, which shows no foreign table. The last two are known from reading the code.

**Cost.** That of 393. A pass that has something to delete reads such a source twice, and at worst six times.

**Test.** `SyncPostgresTest.aForeignTableThatIsRefilledInOneTransaction...` and `aRowThatAnyReading...`, which fail without the second reading. On real processes, a foreign table beside a local one lost 50 records before, and now only that of a row that was gone.

Status: open. `aForeignTableThatIsRefilledDuringEachReading...` and `aFirstPassMissesNoRow...` are expected to fail.
