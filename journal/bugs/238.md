# 238. After the upgrade of a spoilt cluster, no result can be read until the next run

**Found by** the tester of the run log's fixes.

**How it showed.** Under 0.4.0 all voters served run 15, though runs 16 to 18 were complete. After the upgrade `/v1/pairs` gave 500 for run 18 and 404 for run 15, and `status --check` exited 0.

**Cause.** The replay of the log now keeps the newest reruns, whose files 0.4.0 has deleted, and evicts the one that it served. Nothing acted on a latest result that no voter has.

**Fix.** `status` names such a run, so `--check` fails. Under a schedule, which every spoilt cluster has, the leader asks once for a run in its place.

Where 0.4.0's snapshot has the wrong eviction already, run 15 is still served as the latest. `status` and the leader treat the evicted run alike, since a later tester found that they did not.

**What no fix can give.** Run 18's files are gone, so reads fail until that run is complete. Going back to run 15 would repeat the wrong answer that 0.4.0 gave.

**Tried or considered.** Choosing the rerun to evict by the files on the disk would make a sound voter that lags differ from the rest.

**Cost.** One run from nothing, which the upgrade needs anyway.

**Test.** `SpoiltClusterTest.statusNamesALatestResultThatIsGoneUntilARunHasTakenItsPlace`, which fails with the request taken out. The tester's script holds.

Status: fixed
