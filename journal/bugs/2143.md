# 2143: After an accepted loss of later writes, checks lack that office

**Found by.** A tester of 46065827. Until the next run, answers lack the office's partners, and advise accepting the loss again.

**Cause.** Checks open the store at the run's cutoff. `RecordStore` refuses any position of an earlier incarnation, even one that its history still has.

**Fix.** None tried. Runs rely on that refusal, so checks need their own way to open a cutoff that has survived.

**Test.** `StrainedChecksTest.aLossOfLaterWritesLeavesTheRunsPartners`, expected to fail.

Status: open
