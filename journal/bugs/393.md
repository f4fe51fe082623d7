# 393. A regular refresh of a materialized view fails every `sync` pass

**Found by** the tester of the last fixes.

**How it showed.** With a refresh more often than a pass takes, five of five passes exited 5. Release 0.4.0 passed.

**Cause.** The check of [325](325.md) came after the commit, which let the waiting refresh through, so a good reading was thrown away. The next then took its snapshot during that refresh.

**Fix.** Files and names are compared while the locks are still held, and a table that is dropped afterwards does not count. Each reading first waits for its locks, in a transaction that is thrown away.

**Tried or considered.** A second connection for the check would fail a role that may have only one. Confirming deletions by a second reading would miss values from a joined table that looked empty, and meet the same refresh.

**Limit.** Tables that only a function reads are not waited for, and other changes of definition are still compared after the commit. A job that makes those more often than a pass takes can fail it, with nothing changed.

**Cost.** The query is planned once more.

**Test.** `SyncPostgresTest.aRefreshThatIsUnderWayCostsNoReading`, which fails with the wait taken out. Only the tester's script shows the race after the commit. It exits 0, also with `--slow`.

Status: fixed
