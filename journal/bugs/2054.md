# 2054. Behind a small proxy limit, `sync --follow` stops for good

**Found by** a tester of 46065827.

**How it showed.** Once 250 rows had changed, every pass exited 9.

**Cause.** The list of ids was not split after a 413.

**Fix.** It is split as the question for differences is. A checkpoint that is too large goes without its paddings, so the next pass is full.

**Test.** `BehindProxyTest.aListOfManyIdsGetsThrough`.

Status: fixed
