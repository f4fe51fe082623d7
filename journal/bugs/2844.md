# 2844. Two voters go back beside a third that runs on, and serve an old run

**Found by** the tester of recovery, with real processes.

**How it showed.** One voter was cut off while run 2 was published. The other two went back to snapshots, and the link healed. Run 1 was the latest, and `status --check` passed, although every office had the notice of run 2.

**Cause.** Only a start of all voters raised the doubt of [2210](2210.md). One that ran on vouches for nothing if it was in no quorum.

**Fix.** A voter that starts with most others logs `NoteRestarts` before it serves. That begins an epoch of the roster, and the voters ask the offices. Once one proves a loss, they name no latest run and ask for `office confirm`.

**Weighed.** A new epoch of the Raft log would change elections, in which voters of two releases must agree. Refusing until enough offices have answered would make two plain crashes need an operator while an office is away.

**What remained.** The old run was served until an office that had the notice answered.

**Second fix.** [Witnesses of the run log](../witnessing-the-run-log.md). A voter that starts with most others warns all before it takes its floor. Each then logs `NoteRestarts` before its next answer, which puts the log in doubt. So two plain crashes now need more than half of the witnesses, but no particular office.

**Test.** `LostRunsTest.andNameNoLatestRunUntilOneAnswers` failed before. Its control, `twoVotersThatOnlyRestartNeedOnlyMostWitnesses`, had stopped every office, which no voter can tell from the loss.

Status: fixed
