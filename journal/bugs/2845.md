# 2845. An office that missed its retirement vouches for an old run

**Found by** the tester of recovery, with real processes.

**How it shows.** An office is retired while cut off, and a run is published without it. All voters go back to before that. If only this office answers, they serve the older run as the latest, until another office starts.

**Cause.** One office that has run on settles the doubt of [2210](2210.md), since every run needs every office. Neither it nor the old log knows of the retirement.

**Why it is not fixed.** All that runs is just as after a plain restart of the voters with the other offices down. Asking most offices would close `latest` in that case, and with two offices whenever one is away. It would also fail once most had been retired unheard. It was not tried.

**Test.** `LostRunsTest.anOfficeThatMissedItsRetirementVouchesForNoRun` is expected to fail.

Status: open
