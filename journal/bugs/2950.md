# 2950. A backup without entities replaced the last one that had them

**Found by** the tester of the voters, on real processes. It came with the fix of [2735](2735.md), and was in no release.

**How it showed.** Seven runs after the last backup, every voter lost its entities. `voter backup --overwrite` then set nothing aside, and no file had an entity's id any more.

**Cause.** The earlier file was kept only if one of its own tables was among the lost ones. The log lists only the tables of the kept runs, although those carry the older ids on.

**Fix.** A backup that lacks its latest table sets aside an earlier one with any table that it does not hold itself.

**Test.** `EntityFaultsTest.norOneWhoseRunsAreNoLongerKept` failed before.

Status: fixed
