# 2114. A search misses a word of a respelt value

**Found by** a tester of 46065827, from the remainder of [854](854.md).

**How it showed.** `March` did not find a record whose field is `14 March 2019`. Nor did `4512` find `REG.2019.4512`, which `Parting` has since mended.

**Cause.** Only the canonical token, `2019-03-14`, was searched.

**Fix, cost and test.** Those of [2100](2100.md).

Status: fixed
