# 2212. An only voter's rollback during an upgrade stopped all runs

**Found by** the tester of the voters' fixes, with real processes.

**How it showed.** Its office gave no cutoff, since it had yet to show the voters a former roster.

**Cause.** The fix of [2008](2008.md) kept members' later rosters under any cluster version, but only version 4 can take one in.

**Fix.** It keeps only rosters of that version.

**Cost.** None.

**Test.** `LossDuringUpgradeTest.anOnlyVoterKeepsNoRosterThatItsLogCannotTakeIn`.

Status: fixed
