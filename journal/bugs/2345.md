# 2345. A stale voter that is trusted completes runs without a forgotten office

**Found by** the tester of the voters' fixes, with real processes.

**How it showed.** An office joined while one of three voters was down, and then went down itself. The other two voters were lost. After `voter trust`, a run was complete without that office.

**Cause.** The fix of [2013](2013.md) asked for the list of offices only after a restore or a founding.

**Fix.** Voters that go on from a minority of the logs, or from logs that lack an acknowledged entry, mark that in the term of their new epoch. Its first entry puts the list in doubt, so no run or crash can come between.

**Weighed.** Asking after every trust. A voter that restarts beside a dead one would then cost the night's run, although most logs are there and show no loss. So a majority whose disks and mirrors went back unseen is not asked: see [2348](2348.md).

**Cost.** One more step in the runbook, and one bit of the term.

**Test.** `ForgottenOfficesTest.aStaleVoterThatIsTrustedAloneCompletesNoRunUnconfirmed` failed before, with two and with three voters started. `LostVotersTest` now confirms the offices after such a trust.

Status: fixed
