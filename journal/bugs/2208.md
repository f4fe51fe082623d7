# 2208: A former partner's retirement hides a fixed finding

**Found by.** The tester of histories.

**How it showed.** C left a confirmed cluster of A, B and C. Nights later, B was corrected while C's office retired, and A was in no list.

**Cause.** An unedited record counted as fixed only if all the partners remained that it had when the verdict held.

**Fix.** A partner that it no longer matched in the run before does not count.

**Cost.** None.

**Test.** `ShrunkClustersTest.theRetirementOfAFormerPartnerHidesNoFixedFinding`.

Status: fixed
