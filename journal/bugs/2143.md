# 2143: After an accepted loss of later writes, checks lack that office

**Found by.** A tester of 46065827. Until the next run, answers lack the office's partners, and advise accepting the loss again.

**Cause.** Checks open the store at the run's cutoff. `RecordStore` refuses any position of an earlier incarnation, even one that its history still has.

**Fix.** Checks read the store through `SurvivingHistory`, which opens a cutoff of an earlier incarnation if the running hash shows that the history still passes through it. Otherwise the answer says that the next run mends it. Runs keep the refusal.

**Test.** `StrainedChecksTest.aLossOfLaterWritesLeavesTheRunsPartners`, which failed before, and the test after it.

Status: fixed
