# 2170. `audit --interim` audits the latest complete run

**Found by** a tester of 46065827.

**How it showed.** It exited 0 while there was no interim result.

**Cause.** The option came with `--run`, and was never read. The lab's `verify` had the same fault.

**Fix.** Both take only `--run`.

**Cost.** `--interim` gives exit 2 there.

**Test.** `TrialCommandTest.anAuditTakesNoInterimResult`.

Status: fixed
