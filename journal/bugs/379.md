# 379. After a restore of the voters, an interim result waits for an office that dropped the base's cutoff

**Found by** the tester of the operator's tools, by reading the fix of [bug 360](360.md).

**How it showed.** In a test, no interim result came while another office was away.

**Cause.** An office that starts afresh says which published records it has unchanged, by comparing with the base's cutoff. Its store had dropped that, so it refused every time.

**Fix.** Without that cutoff, the records that were not written since count as unchanged, and the others as changed.

**Cost.** A record that was written again with the same tokens lacks its pairs with the absent office, in that interim result.

**Test.** `AfreshInterimTest.theyOutlastARestoreOfTheVotersToACutoffThatTheOfficeHasDropped`, which fails with the fix taken out. It was not shown on real processes.

Status: fixed
