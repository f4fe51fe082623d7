# 313. After an erasure, a record that had no finding is fixed

Found by: the tester of the fixes to verdicts.

How it showed: the end of a confirmed chain, whose only pair was marked distinct, was listed as fixed with the erased other end.

Cause: a cluster's pairs were recorded only at its lapse, and after an erasure no result has them.

Fix: the leader records them moments after the verdict, with its digests, and again at the lapse.

Cost: one more event for each confirmed cluster of three or more.

Test: `FindingsTest.anErasureFixesNoRecordThatHadNoFinding`.
The test fails with the fix taken out. Its wait for the stored pairs was taken out with it.

Script: exit 0 on the fix.

Status: fixed
