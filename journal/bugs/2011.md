# 2011. Nobody asked a former only voter what it had witnessed

**Found by** a tester of 46065827, with real processes.

**How it showed.** An office was down during `voter restore --voters`, and returned on old disks. The run was complete without its 20 writes.

**Cause.** The voters changed between two logs, so neither noted the former panels.

**Fix.** The new voters' roster begins an epoch, so members hand in the one before. A restore also keeps the panels of the backup's roster. See [lost rosters](../lost-rosters.md).

**Cost.** A restarted office waits for the former voter, unless that is retired.

**Test.** `ForgottenRostersTest.itIsStillAskedAsAWitnessAfterItHasGivenWay`.

Status: fixed
