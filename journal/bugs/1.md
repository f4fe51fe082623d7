# 1. After a restart, voters evict the newest rerun, and later runs lack most pairs

**Found by** the tester who recorded histories.

**How it showed.** Under a schedule, restarted voters gave run 15 as the latest after run 16 was published. Voters disagreed, verdicts went, and complete runs had 9 of 1,014 pairs.

**Cause.** Four faults. A sorted set came back from a snapshot as a hashed one. Nothing tied the join's checkpoint to the result that a run built on. Nothing compared voters' states. And nothing could mend voters that differed.

**Fix.** The state's sets and maps are declared sorted. A run builds only on a result whose number is tied to the checkpoint. Each barrier carries the leader's digest of its state, and voters that differ stop answering and adopt one state through the log. Verdicts that only some held are saved again. See [the design](../voters-that-differ.md).

**Tried or considered.** Sorting the set alone passes both scripts, but loses verdicts at the upgrade: the replay of the log evicts other runs than 0.4.0 did, and so refuses verdicts that were acknowledged. A first digest hashed the verdicts of 0.3.0 at every entry, and `RatisRunLogTest` then lost its leader. The release of a founding office was never noted, as its check-in read a log that was not yet founded, so no new cluster would have reached version 2.

**Cost.** The first run after the upgrade starts from nothing. Each run logs one more entry, each barrier has about 50 more bytes, and each other entry costs a hash of the state. Until every node is upgraded, voters that 0.4.0 has split stay so.

**Test.** `SnapshotEquivalenceTest`, `AgeingClusterTest`, `ReconciliationTest`, and `SpoiltClusterTest` on two clusters that 0.4.0 spoilt. The first two fail with the set of reruns declared as in 0.4.0. `history_restart_makes_voters_drop_newest_rerun` and `history_one_restart_splits_voters_and_loses_verdicts` exit 0.

Status: fixed
