# 2375: A complete night takes an office that joined again as empty

**Found by.** The tester of the hubs' fixes. It came from the attempt at [2365](2365.md), and was in no release.

**How it showed.** An absent office was retired and joined again while a night waited. That night completed with 42 of 63 pairs, and called the other 21 gone.

**Cause.** Open nights gave an empty cutoff to each member that their plan lacked, unless it had accepted a loss.

**Fix.** The attempt is undone, so a night with other offices replaces the open ones again.
Asking the run log for the office's last position would have mended this case only. A log that was restored or has gone back may know nothing of an office with records, so its silence proves nothing.

**Cost.** 2365 is open again. `RollingAbsencesTest` loses the case with daily joins, which came with the attempt.

**Test.** `JoinDuringAbsenceTest.aNightNeverTakesAnOfficeThatJoinsAgainForEmpty` failed before.
Since [2750](2750.md), the return itself fails that night. `norOneWithRecordsOfWhichTheLogKnowsNothing` now guards this fix, and fails with the attempt put back.

Status: fixed
