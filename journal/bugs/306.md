# 306. A former only voter that had learnt of its successor never checked its old records

**Found by** the tester of the fix of [283](283.md).

**How it showed.** Its whole machine had gone back. It gave way once its link was up, but stayed ready and denied a saved record.

**Cause.** It had checked its records against its own old log.

**Fix.** An office checks in again when it stops being a voter.

**Cost.** One check-in when an office stops being a voter.

**Test.** `FormerVotersTest.anOnlyVoterWhoseWholeMachineGoesBackGivesWayToTheWordOfTwo`. The test fails with the fix taken out. The script exits 0.

Status: fixed
