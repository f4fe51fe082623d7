# 129. A run that completes during an erasure keeps the erased pairs in `gone_pairs`

Found by: the tester of results.

How it showed: a run reported 15 gone pairs, and listed none.

Cause: the erasure read the list of kept runs once. A run that was published before the results were replaced had counted against the old base.

Fix: if a run was published meanwhile, the erasure goes through the kept runs again. That pass, and any later erasure, recounts each run whose base was ever replaced. In a run whose night before is no longer kept there is nothing to count against, and its new and gone pairs stay as they were.

Cost: one more comparison of each such run with its base. A recount fails the open runs once more.

Test: `EraserTest.aRunThatWasPublishedWhileItsBaseWasReplacedIsCountedAgain`, which failed before the fix. The race itself only by the script.

Script: exit 0 on the fix.

Status: fixed as it was shown. The README's known issues have what remains.
