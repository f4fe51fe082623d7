# 2112: An accepted loss of entities changes links

**Found by.** A tester of 46065827.

**How it showed.** After `entities accept-loss`, a new link was gone and a withdrawn one was back.

**Cause.** Links that a run had taken in lived only in its table, which was given up whole.

**Fix.** A first fix read the links from their own file if that was intact, and otherwise only said that they were lost.
Now the run log keeps a copy of all links, and an erasure reaches it. After a loss, readers and the next run take the links from there. Links of 46065827 are logged again, 400 in each run. Until that is done the first fix still applies to them, since nothing else has them.

**Considered.** A second file of links would go with the same folder.

**Cost.** From cluster version 4 on, the run log's state holds up to 16 MiB of links, on the heap and in each snapshot. That was not timed. The first runs after the upgrade each wait for up to 400 more entries.

**Test.** `EntityFaultsTest.anAcceptedLossKeepsTheLinks` and `soDoesTheLossOfAllTables_butNotTheLinksOfAnErasedRecord` failed before the fix.
`LinkMigrationTest` came later. It drops the copy from a voter's state, as cluster version 3 has none, and checks the runs that make it.

**What remains.** If all voters lose the entities' folder before the runs have copied an earlier release's links, `entities accept-loss` gives up those that are left, and says so. A `voter backup` has them. To copy them all as the upgrade ends would only shorten that time, and a publication waits for each entry. `LinkMigrationTest.alsoIfTheirFolderIsLostBeforeTheFirstRun` is expected to fail.

**Since 0.7.0** each upgraded voter logs the remaining links as it starts, and is not ready before it has. Runs no longer stop at 400. The log takes 1.5 MiB of them until the next run, which is about 25,000 without notes. Beyond that, a loss of every copy is still stated.
The test now waits for that start before it empties the folder.

Status: fixed
