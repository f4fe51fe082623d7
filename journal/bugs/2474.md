# 2474: A limited auditor's search denies a record on show

**Found by.** The tester of the page and access.

**How it showed.** The page said that no pair had a record with a name that the open pair showed.

**Cause.** Only the auditor's own offices are searched, and the title did not say so.

**Fix.** It does.

**Cost.** None.

**Test.** `PageWordingTest.aLimitedAuditorIsToldWhoseRecordsWereSearched`, which was written with the fix, and fails with that taken out.

Status: fixed
