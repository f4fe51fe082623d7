# 2001. A lagging voter and two empty ones served an old run

**Found by** a tester of 46065827, with real processes.

**How it showed.** One voter was down during a run, and the other two then lost their data disks. All three came up, and gave the run before as the latest.

**Cause.** `RecoveryProtocol` noticed that most logs were empty, but only began a new epoch.

**Fix.** Such voters wait for `voter trust`. So do voters whose data disks are merely old: a leader notes each change on its mirror ([2002](2002.md)), and no round counts in which a note is ahead of every log.

**Cost.** Two lost disks of three need an operator, even where the third has everything. Nothing can tell those cases apart.

**Test.** `ShortLogsTest.aLaggingVoterDoesNotGoOnBesideTwoEmptyOrOldDataDisks`. Six older tests had one log of three suffice by itself. Five now trust the voters first, and one has a second log.

Status: fixed
