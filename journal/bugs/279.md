# 279. Commands that show records do not turn from a voter whose disks are full

**Found by** the tester of the operator's tools.

**How it showed.** `compare` and worklists exited 8 while two other voters were healthy.

**Cause.** The fix of [132](132.md) refused a read with a code that clients do not repeat.

**Fix.** Such reads are refused as changes are, unless only this node can answer them.

**Cost.** None.

**Test.** `CallTrailTest.whatCannotBeNotedIsNeitherShownNorChanged`. The test fails with the fix taken out.

Status: fixed
