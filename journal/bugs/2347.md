# 2347. A voter's snapshot from during a run hides the loss of that run

**Found by** the tester of the voters' fixes, with real processes.

**How it showed.** The only voter went back to a snapshot from during run 2, which had since been published. It served run 1 as the latest.

**Cause.** For [2210](2210.md), offices named the last run to which they gave a cutoff. The old log has that number too.

**Fix.** Before a run is published, half the offices that do not vote must have saved a notice of it, on both disks. All are sent it. Voters that have all restarted name no latest run while an office has a notice that their log does not account for.

**Weighed.** Doubting every unfinished run would deny readers the latest run after any power cut during a run. A notice after the publication would leave a gap. One that all offices must save would have each return once more.

**Cost.** One call to each office in each run. A result waits while more than half of them are away; see [2732](2732.md). If all voters stop between the notice and the publication, they name no latest run until one is complete, or they are trusted.

**Test.** `ShortLogsTest.norIfTheirDisksAreFromDuringTheLostRun` failed before. `aRunThatTooFewOfficesHaveHeardOfIsNotPublished` has the wait.

Status: fixed
