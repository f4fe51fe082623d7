# 220. A fixed finding names a partner that was since marked distinct

Found by: the tester of the fixes to verdicts.

How it showed: a confirmed cluster of a, b and c lost c. The reopened pair of a and b was marked distinct. When b was rewritten, it was listed as a fixed duplicate of a.

Cause: only a pair's words from before its cluster's lapse were looked at.

Fix: a fixed finding names a partner that nobody has excepted since, here c.

Test: `FindingsTest.aFixedFindingDoesNotNameAPartnerThatWasClearedSince`. It was not run on the old code.

Script: exit 0 on the fix.

Status: open, in part. If every pair of the record is marked distinct after the lapse, it is still listed as fixed, with one of them. Leaving it out needs the index of former findings to follow the verdicts on a lapsed cluster's pairs. `FindingsTest.aRecordWhosePairsWereAllClearedAfterTheLapseIsNotFixed` shows that, and is expected to fail.
