# 437. A function whose name is not UTF-8 stops every pass of `sync`

**Found by** the tester of sync.

**How it showed.** In a `SQL_ASCII` database with an unused function of a Latin-1 name, every pass exited 2. Release 0.4.0 passed.

**Cause.** The fix of [412](412.md) had the server send every function's name.

**Fix.** It sends their hashes.

**Cost.** None.

**Test.** `SyncPostgresTest.aFunctionWhoseNameIsNotUtf8StopsNoPass`, which fails without the fix. The tester's script exits 0, as does its control.

Status: fixed
