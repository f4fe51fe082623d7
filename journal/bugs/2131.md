# 2131: A cell goes back and forth between two failing hubs

**Found by.** A tester of 46065827.

**How it showed.** With the disks of a head and its standby both full, two runs in a row missed their deadlines. Three other hubs had nothing to do.

**Cause.** `CellHistory` records how often a cell has moved, and not which hubs have failed it. A replaced head becomes a standby, and so is the next choice.

**Fix.** `FailedOwners` logs who has lost each cell since the latest complete run. A hub counts as failed once it has lost the cell while it answered the leader, or twice by silence, since one silence may be a restart.
When head and standby have both failed, the cell goes to a fit hub that has failed less often, even without a copy. Every other move prefers such an owner too. A cell still moves without a copy at most twice a run, and the next run goes on down the list.

**Cost.** That move resends the cell. One more value in the run log, which older leaders ignore.

**Test.** `StandbysTest.aCellThatTwoHubsHaveFailedGoesToAThird`, which failed before. `aHeadThatWasSilentOnceTakesItsCellBackWithoutAResend` guards plain restarts.

Status: fixed
