# 383. A stricter threshold alone fixes a finding that was confirmed the night before

Found by: the tester of the fixes to verdicts. The fix of [361](361.md) caused it.

How it showed: a field stopped counting and was then rewritten, while the verdict held. A later threshold parted the pair, and both records were fixed.

Cause: the records were compared under the settings of the judged run, which saw the rewritten field. `VerdictModelTest` had been loosened in the same way, and could not see it.

Fix: a lapse records the last run in which the verdict was seen to hold, and its settings count. Earlier ones count only when they are back, and no edit can have gone unseen since:
they differ in the threshold alone, or an edit under them had ended the verdict before.

Tried or considered: the last settings alone. A correction after a looser trial is then never fixed, nor is one that a trial of fewer fields did not see.
The settings of every run since the verdict are not safe, as it may not have held in one that the leader never looked at.

Cost: two to four bytes in a confirmation's lapse.

Test: `FindingsTest.anEditThatDidNotCountIsNoFixUnderALaterThreshold` and `aFixOutlastsATrialOfFieldsUnderWhichItsVerdictReturned`.
`VerdictModelTest` again forbids a fix where the run before would still pair the records, unless earlier settings are back and the tokens that count under them are not the confirmed ones.
The first fails with the fix taken out.

Script: exit 0 on the fix.

Status: fixed
