# 2035. The first day's number of witnesses refused a restore

**Found by** a tester of 46065827, with real processes.

**How it showed.** After retirements, the founding file asked for more witnesses than there were members.

**Cause.** Every founding checked that setting.

**Fix.** Only the first does. Later, as many witness as there are.

**Cost.** None.

**Test.** `UnfinishedRestoreTest.theFirstDaysWitnessesMayOutnumberThePresentMembers`.

Status: fixed
