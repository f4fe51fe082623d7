# 191. `--forget --dry-run` forgets

**Found by** the tester of the clients.

**How it showed.** The source and its limit were gone.

**Cause.** That branch ignored the option.

**Fix.** The two are refused together.

**Cost.** None.

**Test.** `SyncSqliteTest.aDryRunForgetsNothing`. It fails without the fix. The tester's script exits 0.

Status: fixed
