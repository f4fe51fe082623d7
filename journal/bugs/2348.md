# 2348. Voters that go back complete runs without an office that joined since

**Found by** the tester of the voters' fixes, by reading.

**How it showed.** An only voter was trusted with a log that was too short, and completed a run without an office that had joined in the lost entries and was down. Voters whose offices showed lost runs did not ask for the list of offices either.

**Cause.** The fix of [2345](2345.md) rests on an epoch that the voters begin knowing of a loss. An only voter begins none, and the others learn of theirs later, if at all.
Beneath that, a new office took writes while only the voters knew of it. The other offices were told from one voter's memory, so its restart ended that.

**Fix.**

- A new office takes no write until an older one that does not vote has saved its joining. Every run of an earlier log needs that office, which hands in its roster first. The log lists the offices that are still to be told.
- Every proof of lost entries asks for `office confirm`: a lost roster, a lost run, or trust in an only voter's short log. That trust is noted on disk until the log has it. One list covers all that was lost before the voters' last start.

**What remains.** Nothing that runs shows the join if every office that had heard of it goes back with the voters, as where all offices vote. The same holds for a lost run.
Those nodes are then just as after a power cut. Only asking an operator after every start of all voters would tell the two apart, and no cluster could then restart unattended. The office speaks up once it runs.

**Cost.** A new office waits while all older ones are away; `office confirm` overrides that. After voters have gone back, the runbook has one more step.

**Test.** In `ForgottenOfficesTest`, `norDoesAnOnlyVoterThatIsTrustedWithAShortLog`, `norDoVotersWhoseOfficesShowALostRun` and `aNewOfficeTakesNoWriteThatOnlyTheVotersWouldMiss` failed before. `norIfOnlyTheLogsWitnessesKnewOfIt` failed before the second fix.

**Second fix.** A join counts only once the [witnesses of the run log](../witnessing-the-run-log.md) hold it, so the wait of a new office stays only where there are fewer than two.
The test that was expected to fail had a cluster of one node, whose every file was put back. No other node existed, so it was byte for byte a restart. That case is in the manual's fault model.

Status: fixed
