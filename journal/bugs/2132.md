# 2132: A head that reaches no office keeps its cell

**Found by.** A tester of 46065827.

**How it showed.** A head was cut off from the offices alone. The night still waited 150 s later, and called every office unreachable.

**Cause.** `Cells` judges a head by its answers to the leader. It takes the offices that the head awaits for absent, even those that answer the leader.

**Fix.** The leader calls the offices that an owner awaits (`Reachability`). If one answers, it asks the owner and the other candidates to call it too (`ReachProbe`).
An owner that cannot, while another can, counts as failing, and the cell goes only to one that can. If none can, the cell stays, and the run's status names the owner that cannot reach the office.
We did not simply compare the head's list with who answers the leader: a head asks an absent office only every few minutes, so each return would have moved a cell.

**Cost.** While an owner awaits an office, the leader calls that office about as seldom as the owner does. One new message, used from cluster version 4.

**Test.** `StandbysTest.aHeadThatReachesOnlyTheLeaderAndHubsLosesItsCell`, which failed before, with `itPassesOverAStandbyThatIsCutOffToo` and `anOfficeThatNoHubReachesMovesNoCell`.

Status: fixed
