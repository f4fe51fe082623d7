# 237. Verdicts that the upgrade's replay refuses are hidden, and lost if voters go back

**Found by** the tester of the run log's fixes.

**How it showed.** On a cluster that [bug 1](1.md) had spoilt, verdicts saved since the last snapshot were not shown from the voters' upgrade until the last office's. Voters that went back to 0.4.0 meanwhile, and took a snapshot, lost them for good.

**Cause.** The replay evicts the judged run and refuses its verdicts. They then live only in a field of the snapshot that 0.4.0 drops, and are saved again only at cluster version 2.

**Fix.** None yet. The changelog has voters upgraded last, and never taken back. Left to try: keep displaced verdicts in a file of their own, and reconcile as soon as all voters are upgraded.

**Test.** `SpoiltClusterTest.verdictsThatTheReplayRefusesDoNotWaitForTheLastOffice` is expected to fail. It does not show the going back.

Status: open
