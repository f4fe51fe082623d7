# 2034. A backup of unchecked records passed for a whole one

**Found by** a tester of 46065827, with real processes.

**How it showed.** An office started on old disks while the voter was down. `backup` saved 5 of 25 records, and said nothing.

**Cause.** Such a backup is allowed on purpose, for the day on which the voters are lost. But the command did not know.

**Fix.** A first one only warned, and a nightly job reads no warnings. Now the office itself refuses until a check-in has ruled out old disks. `--unchecked` takes the backup all the same.

**Cost.** An office that restarts while the voters are down needs that option.

**Test.** `AbsentNodeTest.aBackupOfUncheckedRecordsMustBeAskedFor`. Before, it asserted the exit code 0.

Status: fixed
