# 2131: A cell goes back and forth between two failing hubs

**Found by.** A tester of 46065827.

**How it showed.** With the disks of a head and its standby both full, two runs in a row missed their deadlines. Three other hubs had nothing to do.

**Cause.** `CellHistory` records how often a cell has moved, and not which hubs have failed it. A replaced head becomes a standby, and so is the next choice.

**Fix.** None tried yet. The failed hubs should be logged until a run completes, and be the last choice for a promotion or a move.

**Test.** `StandbysTest.aCellThatTwoHubsHaveFailedGoesToAThird` is marked as expected to fail. Its two hubs fail by taking no assignment, and the cell returns to the first.

Status: open
