# 192. A source that fails before its pass is not marked

**Found by** the tester of the clients.

**How it showed.** A missing password file left `status` clean.

**Cause.** The password and the driver were loaded with the options.

**Fix.** The pass loads them, so the failure is that source's alone, and the office hears of it.

**Tried or considered.** A file of sources that cannot be parsed names no source. Only an age limit shows that.

**Cost.** None.

**Test.** `SyncSqliteTest.theOfficeHearsOfAMissingPasswordFile`. It fails without the fix. The tester's script exits 0.

Status: fixed
