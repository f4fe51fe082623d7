# 2750. A night completes without an office that has joined again

**Found by** reading the code, after [2375](2375.md).

**How it showed.** An office retired and joined again while a night waited for another. No further run began. The night completed without it, although it was a member and had its old records.
It did so too if the office had retired before the night began.

**Cause.** A run waits for the members at its beginning, less those that retire. Nothing looked at a return.

**Fix.** The entry that brings an office back fails the runs under way. Adding the office to them would give old nights a cutoff that makes them wait for its partners, as in [2365](2365.md).

**Cost.** Those runs must be made again. The entry has a time, which earlier releases ignore. The rule holds from cluster version 4 on, since all voters must apply the log alike. Before that, the voter refuses such a join (`LossDuringUpgradeTest.aRetiredOfficeJoinsAgainOnlyOnceItHasEnded`). A voter of an earlier release still takes it.

**Test.** `JoinDuringAbsenceTest.norDoesItCompleteWithoutThatOffice` failed in both cases before. The test of 2375 expects the new reason for its night's failure.

Status: fixed
