# 2844. Two voters go back beside a third that runs on, and serve an old run

**Found by** the tester of recovery, with real processes.

**How it showed.** One voter was cut off while run 2 was published. The other two went back to snapshots, and the link healed. Run 1 was the latest, and `status --check` passed, although every office had the notice of run 2.

**Cause.** Only a start of all voters raised the doubt of [2210](2210.md). One that ran on vouches for nothing if it was in no quorum.

**Fix.** A voter that starts with most others logs `NoteRestarts` before it serves. That begins an epoch of the roster, and the voters ask the offices. Once one proves a loss, they name no latest run and ask for `office confirm`.

**Weighed.** A new epoch of the Raft log would change elections, in which voters of two releases must agree. Refusing until enough offices have answered would make two plain crashes need an operator while an office is away.

**What remains.** So the old run is served until an office that has the notice answers. An office that makes a check in that time may keep the old run for ten minutes.

**Cost.** When most voters restart together, one entry for each of them, and a few calls to each member.

**Test.** `LostRunsTest.twoVotersThatGoBackBesideARunningOneAskTheOffices` failed before. `twoVotersThatOnlyRestartNeedNoOffice` is its control, and `andNameNoLatestRunUntilOneAnswers` is expected to fail.

Status: open
