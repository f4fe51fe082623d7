# 362. After a stricter rerun that is taken back, that day's corrections are never fixed

Found by: the tester of the core. Release 0.4.0 did not have it.

How it showed: a rerun at 0.95 parted a confirmed pair, 0.8 was put back, and a clerk corrected the record. The next night listed it nowhere.

Cause: only a later match ended a parting.

Fix: the first run whose settings keep every pair of the judged ones ends it too, unless one of the offices has retired or accepted a loss. A record with no match there is fixed. See also [361](361.md).

Cost: one more event for such a verdict. After a run from nothing, the leader looks at every verdict that was ever parted.

Test: `FindingsTest.aCorrectionAfterAThresholdWasTriedIsAFix`, and `VerdictModelTest`.
The first fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
