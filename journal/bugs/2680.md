# 2680: Overlapping backups to one file save a broken one

**Found by.** The tester of the operator's tools.

**How it showed.** A second `backup --overwrite` began while a slow one ran. The first printed `Saved` and exited 0. Once the second was stopped, `restore` found the file cut short.

**Cause.** Both used one pending name, so the first committed the second's unfinished file. `voter backup` shared its pending name too.

**Fix.** Both commands hold `BackupLock` from before the download until after the commit, and a second is refused. Separate pending names would not do: the older backup could end last, and take the newer for proof of a loss.
Commands that write secrets or configuration files already use a new pending name each time.

**Cost.** The second backup exits 4, also while the first is paused. The folder's file system must support locks. A killed backup leaves an empty `FILE.nearjoin-lock`, which the next removes.

**Test.** `BackupCommandTest.aSecondBackupToOneFileIsRefusedUntilTheFirstHasEnded` failed before the fix. The tester's script now passes.

Status: fixed
