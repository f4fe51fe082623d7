# 77. A broken MariaDB connection ends the service

**Found by** the tester of the clients.

**How it showed.** Exit 1 with a stack trace, and the office was not told.

**Cause.** The driver throws a null pointer, and only `SQLException` was expected.

**Fix.** Whatever a driver throws, and a listing that breaks off, fail only the pass. A first round no longer ends a service over a fault that may pass.

**Tried or considered.** The script waited for the source to be listed, which now happens before its first pass, so it broke that one. That showed the second part of the fix.

**Cost.** A service with a mistyped host goes on trying, and shows in `status`.

**Test.** `SyncMariaDbTest.aConnectionThatBreaksAmongTheFirstRowsFailsOnlyThePass`. It fails without the fix. `clients_mariadb_break_ends_the_service` exits 0. So does a copy that waits for the first good pass.

Status: fixed
