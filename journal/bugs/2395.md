# 2395: Rare placeholders crowd out a common one

**Found by.** The tester of the page and access. With eight spellings of "unknown" in a column, `rules suggest` took 1900-01-01 for a real date.

**Cause.** A column reports eight placeholders, and stock phrases came first however rare they were. The choice of a role's eight had the same fault.

**Fix.** A column reports its most common. A role takes first those that far too many records have. It costs nothing.

**Test.** `PlaceholdersTest.aCommonDayIsNotCrowdedOutByRareSpellingsOfUnknown`, which failed before the fix.

Status: fixed
