# 2863. `sync --exclude` saves a column that a SQLite query has twice

**Found by** the tester of the clients, on 03db51f4.

**How it showed.** A join gave `updated_at` twice. Under `--exclude updated_at`, the second was saved as `updated_at:1`, with no note.

**Cause.** SQLite renames a subquery's repeated columns, so `Columns` never saw two of one name.

**Fix.** `SqliteDialect.asWritten` takes `x:1` after an `x` for a repeat, also in a view. Options reach it as they would in a file, and the pass notes its name.

**Considered.** Saving it as `x (2)`. That would change every record of a released job, and refuse a join with two columns `id`, which works.

**Cost.** A job that excluded such a column changes all its records once, and needs `--force`. A column that was itself named `x:1` beside an `x` counts as a repeat too.

**Test.** `SyncSqliteTest.anOptionReachesAColumnThatSqliteHasRenamed`.

Status: fixed
