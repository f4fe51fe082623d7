# 2109: Findings that a setting hid during the upgrade never become fixed

**Found by.** A tester of 46065827.

**How it showed.** A stricter threshold hid a confirmed pair under 0.5.0. After the upgrade a record was deleted and the threshold put back, but no finding was fixed.

**Cause.** The digest of a rule's settings included the tokeniser's revision, so the old settings never seemed to return.

**Fix.** The timeline of rules keeps the revision apart from what people chose. When the chosen settings return under a new revision, the offices compare the records under the old one. So a pair that only the revision ended is not fixed.

**Cost.** One field in the snapshot, from cluster version 4 on. Digests that 46065827 stored are restated from the last 1,000 runs.

**Test.** `UpgradedAnswersTest.aRevisionOfTheTokeniserIsNoChangeOfRules` covers the timeline. The whole case was run on real processes only. The tester's script waited for cluster version 3 exactly, so it was rerun with a copy that takes 3 or more.

Status: fixed
