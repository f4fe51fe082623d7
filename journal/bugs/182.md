# 182. `--config` ignores the other source options

**Found by** the tester of the clients.

**How it showed.** `--max-age` and `--exclude` had no effect.

**Cause.** Only the file was read.

**Fix.** `--max-age` takes the place of the file's top-level key. The others are refused, also with `--forget`.

**Cost.** Such a command line exits 2.

**Test.** `SyncSqliteTest.aSourceAddsToTheListsAtTheTopAndNullUnsetsAKey`. It fails without the fix. The tester's script exits 0.

Status: fixed
