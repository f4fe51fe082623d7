# 4. A newer disk that returns splits the voters

**Found by** the check of the known issues.

**How it showed.** After all voters went back together, one that came back on its newer disk was ready at once, and lacked verdicts.

**Cause.** The voters elected in a term that the lost history had used, so Raft took two histories for one.

**Fix.** Voters that have all restarted begin a new epoch, which the returning log cannot follow. A bit of the term marks such an epoch, so that sweeps do not take it for a loss and set files aside.

**Tried or considered.** Skipping a random number of terms fails, as the returning disk may have the higher one and win. Comparing states is not enough: a longer log has applied the barrier's index already. The earlier objection to an epoch here, that an uncommitted tail would be set aside, does not hold when all voters have restarted, since the next leader's log is then the best of all.

**Cost.** After each restart of all voters, offices fetch the roster again, and the state keeps two more numbers. It needs every node upgraded, and clocks that have not gone back with the disks.

**Test.** `DivergedLogTest.aNewerDiskThatReturnsAfterAllWentBackIsSetAside`. `known_L4_newer_disk_returns` exits 0.

Status: fixed
