# 190. A source's `exclude` cancels the one at the top

**Found by** the tester of the clients.

**How it showed.** A private column was saved.

**Cause.** A source's key replaced the shared one.

**Fix.** Lists of columns and of null words add up, and `null` unsets a key.

**Cost.** A source that lacks a shared column needs the list moved to the others.

**Test.** `SyncSqliteTest.aSourceAddsToTheListsAtTheTopAndNullUnsetsAKey`. It fails without the fix. The tester's script exits 0.

Status: fixed
