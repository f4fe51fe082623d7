# 2034. A backup of unchecked records passed for a whole one

**Found by** a tester of 46065827, with real processes.

**How it showed.** An office started on old disks while the voter was down. `backup` saved 5 of 25 records, and said nothing.

**Cause.** Such a backup is allowed on purpose, for the day on which the voters are lost. But the command did not know.

**Fix.** It asks whether the office is ready, and otherwise says that the file may lack writes. Refusing would take away the backups when they are needed most.

**Cost.** One more request. A program that fetches a backup itself must ask `/ready` too.

**Test.** `AbsentNodeTest.aBackupOfUncheckedRecordsSaysSo`.

Status: fixed
