# 219. A stricter threshold makes a record fixed, if another of its partners was deleted earlier

Found by: the tester of the fixes to verdicts.

How it showed: confirm a with b, and a with c. Delete b and run: a stays confirmed. Raise the threshold so that a and c part, and run. Now a is listed as fixed, though nobody touched it.

Cause: an excused record was left out of the index of former findings, which then saw only the earlier verdict's entry, and that said fixed.

Fix: a parted record has an entry, with the run that parted it. It vetoes the fixes that came no later. A fix is dated by its lapse, or by the last change of settings at which the record still matched, which the leader now logs.

Wrong guess: dating a fix by its lapse alone. That hides the fix of a record that was reopened first, and corrected after the change.

Cost: one event for each reopened confirmation at each change of settings, and about 10 more bytes of heap for each former finding.

Test: `FindingsTest.aStricterThresholdFixesNoRecordWhoseOtherPartnerWasDeletedEarlier`, which was expected to fail before, and `aRecordThatOneRuleHasLetGoIsFixedOnceItsLastMatchIsDeleted`.

Status: fixed
