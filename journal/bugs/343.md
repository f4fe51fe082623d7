# 343. After a load that broke off, its `.deletes` file deletes a later write

**Found by** the tester of the clients.

**How it showed.** The link failed among the records, a clerk filed an id anew, and loading again deleted it with exit 0.

**Cause.** The fix of [207](207.md) noted each file only when its turn came.

**Fix.** Both files are noted before either is sent.

**Cost.** None: the same note comes earlier.

**Test.** `LoadGuardsTest.deletionsThatABrokenLoadNeverReached...`. It fails with the fix taken out. The tester's script exits 0.

Status: fixed
