# 184. PostgreSQL's `sslMode` in another case reads in clear text

**Found by** the tester of the clients.

**How it showed.** `?sslMode=verify-full` saved the rows of a server without TLS.

**Cause.** The driver ignores that spelling, but it turned the default off.

**Fix.** The default is always set, and the spelling is refused.

**Cost.** None.

**Test.** `SyncPostgresTest.aServerThatIsNotNamedAsLoopbackMustUseTls`. It fails without the fix. The tester's script exits 0.

Status: fixed
