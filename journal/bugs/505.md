# 505. A flood of connections stopped a node's API for good

- **Found by:** the measurement of [one office's rate of writes](../witnesses.md#cost-of-the-first-version), at 4,000 a second.
- **How it showed:** Refused clients opened thousands of connections. The node then answered no request at all, used no CPU and logged nothing. The same code is in release 0.5.0.
- **Cause:** The API limits silent connections and those without a credential apart, each under a lock of its own. An eviction closes the connection under one lock, and closing takes both. A thread dump showed two evictions that waited for each other, and 6,000 threads behind them.
- **Fix:** The two limiters share one lock.
- **What else was considered:** Closing outside the lock would let a connection be evicted after it has shown its credential.
- **Cost:** Not measured.
- **Test:** `PerSourceLimiterTest.siblingsEvictAtOnce…`.

Status: fixed
