# 209. `sync` deletes records that `load` wrote with equal fields

**Found by** the tester of the clients.

**How it showed.** Archived rows were loaded, left the table, and were deleted.

**Cause.** An equal write left no trace.

**Fix.** An equal write over a source's record makes a new version that is nobody's. It still counts as unchanged.

**Tried or considered.** Only taking the source off the old version would not stop a pass that is under way.

**Cost.** The next run looks at those records again. A pass that still finds the row claims the record back.

**Test.** `SyncContract.aRowThatIsArchivedByALoadStaysThoughItWasEqual`. It fails without the fix. The tester's script exits 0.

Status: fixed
