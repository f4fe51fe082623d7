# 1120. After a restore, runs complete without an office that had returned since the backup

**Found by** reading the fix of [1000](1000.md), and shown with real nodes in one JVM.

**How it shows.** An office is retired, the voters are backed up, and the office joins again. The voters are then lost and restored. Runs complete without the office, although the others remember it.

**Cause.** The others do name it with their cutoffs. But the leader takes any logged retirement for the reason, also one from before the return.

| Considered | Why not |
|---|---|
| Let a retirement explain nothing once a later run is complete | A leader of 0.5.0 strikes out no names, so every retirement during an upgrade would fail the runs after it |
| Log the roster's version with each retirement, and have offices name the last version that had the office | It should work, and was not built. It changes the voters' state, and versions fall after a founding that no member answered |

**Fix.** The roster counts each member's retirements and returns, so the higher count is the later word. See [lost rosters](../lost-rosters.md).

**Cost.** One number in the roster for each name that has ever retired.

**Test.** `ForgottenOfficesTest.noRunCompletesWithoutAnOfficeThatHasReturnedSinceTheBackup`.

Status: fixed
