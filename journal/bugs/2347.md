# 2347. A voter's snapshot from during a run hides the loss of that run

**Found by** the tester of the voters' fixes, with real processes.

**How it shows.** The only voter goes back to a snapshot from during run 2, which had since been published. It serves run 1 as the latest, and past the deadline it says that run 2 failed. The next complete run ends that.

**Cause.** For [2210](2210.md), offices name the last run to which they gave a cutoff. The old log has that number too.

**Weighed.** Doubting every unfinished run would deny readers the latest run after any power cut during a run. Offices must rather keep the last run that they saw published, which needs a new message. No fix was tried.

**Test.** `ShortLogsTest.norIfTheirDisksAreFromDuringTheLostRun` is expected to fail.

Status: open
