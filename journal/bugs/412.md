# 412. `sync` deletes live rows' records if PostgreSQL swaps a schema or replaces a function during a pass

**Found by** the fixer of the clients, from a lead. The tester of the clients found the schemas too.

**How it showed.** A table was filled, and then a renamed schema or a replaced function led the query to it. A pass deleted 50 records and exited 0.
That needed the change to come during the last trial of zones. In an earlier trial the pass exited 2 and blamed the zone, and with `--zone` it held.

**Cause.** As [325](325.md): each statement looks its names up anew, but reads under the old snapshot. Neither change takes a table's lock, and the check compared neither.

**Fix.** `PostgresCatalog` compares the name of each schema that was read. Nothing shows which functions a query has called, so it compares all of them, and the pass reads again if any has changed.

**The narrow cases of 0.5.0.** Its third reading counted even if a function had changed, and nothing was compared for a user who may not read `pg_proc`. Both are now refused, unless the source has `--trust-functions`.
Plain tables call no function, and are no longer checked. Functions are compared by name and `xmin`, which also shows a new overload, and one that was replaced and put back.

**Cost.** Two readings of the functions' digests. Replacing any function costs the pass under way a reading. A job that swaps schemas or replaces functions more often than a pass takes fails it, with nothing changed.

**Test.** `SyncPostgresTest.aNameThatMovesToATable...`, whose two cases fail without the fix, and `aFunctionThatMovesDuringEachReading...`, `anOverloadThatTakes...` and `aServerThatHides...`.

Status: fixed
