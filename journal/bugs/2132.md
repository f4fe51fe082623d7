# 2132: A head that reaches no office keeps its cell

**Found by.** A tester of 46065827.

**How it showed.** A head was cut off from the offices alone. The night still waited 150 s later, and called every office unreachable.

**Cause.** `Cells` judges a head by its answers to the leader. It takes the offices that the head awaits for absent, even those that answer the leader.

**Fix.** None tried yet. A head that awaits such offices should count as failing. That needs [2131](2131.md) fixed first, or an office that no hub reaches would keep the cell moving.

**Test.** `StandbysTest.aHeadThatReachesOnlyTheLeaderAndHubsLosesItsCell` is marked as expected to fail.

Status: open
