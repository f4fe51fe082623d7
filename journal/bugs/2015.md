# 2015. Voters that awaited a backup denied its rules and credentials

**Found by** a tester of 46065827, with real processes.

**How it showed.** During a restore they gave the founding settings, no rules and no webhook, and answered valid secrets with 401.

**Cause.** Those readers did not ask whether the restore had ended.

**Fix.** They do, as does that of the interim result. A voter also keeps its saved credentials until then.

**Cost.** None.

**Test.** `UnfinishedRestoreTest.theVotersDenyNothingThatTheBackupMayHold`.

Status: fixed
