# 220. A fixed finding names a partner that was since marked distinct

Found by: the tester of the fixes to verdicts.

How it showed: a confirmed cluster of a, b and c lost c. The reopened pair of a and b was marked distinct. When b was rewritten, it was listed as a fixed duplicate of a.

Cause: only a pair's words from before its cluster's lapse were looked at.

Fix: a former finding names a partner on which no auditor has said otherwise, by a verdict on the pair or by *distinct* on a later cluster with both. A record without one is neither fixed nor reopened.
The index of former findings follows those verdicts. A lapse records the partners of each record that had at most 16, so that the end of a chain is not fixed with a member that it never matched.

Tried and failed: the first fix only preferred such a partner, and otherwise named any.

Cost: a few bytes for each pair of a lapsed cluster, and 16 bytes of heap for each record of a lapsed *distinct* cluster. A verdict on a pair of a lapsed cluster has that cluster indexed again.

Test: in `FindingsTest`, `aRecordWhosePairsWereAllClearedAfterTheLapseIsNotFixed`, which was expected to fail before, `aPairThatIsClearedInALaterClusterIsNeverFixed` and `aRecordAtTheEndOfAChainRestsOnItsOnlyPartner`.

Script: exit 0 on the fix.

Status: fixed
