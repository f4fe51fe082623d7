# 237. Verdicts that the upgrade's replay refuses are hidden, and lost if voters go back

**Found by** the tester of the run log's fixes.

**How it showed.** On a cluster that [bug 1](1.md) had spoilt, verdicts saved since the last snapshot were not shown from the voters' upgrade until the last office's. Voters that went back to 0.4.0 meanwhile, and took a snapshot, lost them for good.

**Cause.** The replay evicts the judged run and refuses its verdicts. They then lived only in a field of the snapshot that 0.4.0 drops, and were saved again only at cluster version 2.

**Fix.** A voter logs a refused verdict again as soon as it has caught up, in an entry that 0.4.0 applies too. All of a subject's words go in one entry, so a voter that has them takes all again or none.
Refusals are kept only where a kept night has lost a rerun, since only there can voters have differed. Elsewhere a refused write stays refused; it used to be saved after the upgrade.

**Tried or considered.** A file beside the log would outlast the going back, but an erasure under 0.4.0 would miss it. Replaying with 0.4.0's order of eviction would spoil a sound cluster, as a snapshot does not say which order its voter had.

**Cost.** One log entry for each such pair.

**Test.** `SpoiltClusterTest.verdictsThatTheReplayRefusesDoNotWaitForTheLastOffice` and `VerdictRescuerTest`. The first passed with the rescue taken out, since it only counted events. It now waits until none is displaced, and fails without it. The tester's script, which takes the voters back to 0.4.0, holds.

Status: fixed
