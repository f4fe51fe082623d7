# 3001. Voters that go back lose verdicts and settings unseen

**Found by** a tester of 0.6.0, with real processes.

**How it showed.** The voters were put back to snapshots from after the latest run. A verdict and a new threshold were gone, the next run was complete at the old threshold, and `status --check` passed.

**Cause.** Members heard only of runs and rosters. No other entry left any evidence.

**Fix.** [Witnesses of the run log](../witnessing-the-run-log.md) hold the position of every change.

**Test.** `LogWitnessesTest.aLostSettingStopsEveryAnswerAndIsStatedOnceAccepted`, and the rest of that class.

**Scripts.** Four older scripts put an only voter back, and go on without an admin: those of 2007 and 2024, and `entities_id_is_issued_twice_after_voter_returns_to_snapshot` and `writes_only_voter_rollback_unseen_after_its_witness_changed`.
The voters now refuse there. Our copies run `voter trust` once the voter asks for it, and `office confirm` where a run must complete. They check what they did before.

Status: fixed
