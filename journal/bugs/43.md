# 43. A finding names a partner that was marked distinct

Found by: the tester of results.

How it showed: The clerk was told to correct a record for a cleared pair, and could not open it.

Cause: A cluster's finding took the record's first partner, whatever that pair's verdict.

Fix: The index keeps the excepted pairs. A finding names another partner, and a record with none has no finding.

Cost: see [what a verdict stores](../what-a-verdict-stores.md).

Test: `VerdictKeepingTest.aFindingInABlockNamesAPartnerThatWasNotExcepted`, `VerdictModelTest`. The first of these failed when the fix was taken out of a copy: excepted pairs ignored.

Script: exit 0 on the fix.

Status: fixed
