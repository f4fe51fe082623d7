# 2842. Voters that went back into an open run published it again

**Found by** the tester of recovery, with real processes.

**How it showed.** The voters went back to snapshots from while run 2 waited for an office. They published another run 2, with other entities. A link and a verdict were gone, and `status --check` passed.

**Cause.** The notice of [2347](2347.md) proved a loss only if its number was new to the log. Otherwise the voters might just have stopped before publishing, so the run went on and ended the doubt.

**Fix.** The leader logs `AnnounceRun` before it sends a notice. A notice without that entry proves a loss, which fails the run and asks for `office confirm`.
An office answers a notice with the highest that it had before, so the resumed run cannot outrun the question.

**A wrong start.** The first test had an only voter. Its restart for the snapshot began an epoch, whose loss already failed the run.

**Cost.** One entry in each run. For snapshots from after that entry, see [2843](2843.md).

**Test.** `LostRunsTest.aResumedRunDoesNotReplaceThePublishedOne` failed before. `aRestartBetweenTheNoticeAndThePublicationLosesNothing` is its control.

Status: fixed
