# 133. The trail goes with one disk although each node has two

**Found by** reading the promises.

**How it showed.** docs/access.md said that the files have no second copy.

**Cause.** It was written to the data folder alone.

**Fix.** Each entry goes to the mirror too, and a reader gets what either copy has. What one lacks is appended from the other at the start, and when it works again. That also copies the trail of 0.4.0.

**Cost.** A second synced write for each entry, and twice the space.

**Test.** `AuditTrailTest`. It was not run against the old code. There is no script.

Status: fixed
