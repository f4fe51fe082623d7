# 127. With rules, erasing notes says that the pair never had a verdict

Found by: the tester of results.

How it showed: `DELETE /v1/notes` without `rule` answered 404.

Cause: A missing rule was taken for the key of a cluster without rules.

Fix: Notes are found by the records, under all rules, whichever is named.

Cost: none.

Test: `VerdictKeepingTest.notesAreErasedWithoutNamingTheRule`. It was not run on the old code.

Script: exit 0 on the fix.

Status: fixed
