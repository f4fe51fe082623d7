# 140. Fewer than 64 slow downloads of a large worklist end the voter

Found by: the stress tester.

How it showed: the 54th slow reader of 972,500 pairs ended a voter with 1 GB.

Cause: each download copied all its pairs first. Long pages were held whole in the same way.

Fix: a worklist streams its pairs. Pages of over 1,000 rows share a quarter of the heap until they are read (`PageMemory`), and others get `NOT_READY`.

Cost: a worklist with fields walks its pairs three times, not twice.

Test: `PageMemoryTest`. `WorklistStreamingTest` counts the pairs that a download has read when its first rows leave. The script exits 0.

Status: fixed
