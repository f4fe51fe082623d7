# 2845. An office that missed its retirement vouches for an old run

**Found by** the tester of recovery, with real processes.

**How it shows.** An office is retired while cut off, and a run is published without it. All voters go back to before that. If only this office answers, they serve the older run as the latest, until another office starts.

**Cause.** One office that has run on settles the doubt of [2210](2210.md), since every run needs every office. Neither it nor the old log knows of the retirement.

**Fix.** [Witnesses of the run log](../witnessing-the-run-log.md). The retirement itself is held by half of the witnesses that the old log names, and a start hears more than half.

**Cost.** Of two offices that do not vote, both must answer after a restart of the voters.

**Test.** `LostRunsTest.anOfficeThatMissedItsRetirementVouchesForNoRun` failed before.

Status: fixed
