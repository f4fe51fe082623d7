# 2440. Saves of the same text grow the store without end

**Found by** the tester of the voters' fixes. It came with the fix of 2207.

**How it showed.** The same 5,000 records, sent 365 times, took the log from 222 KB to 5.7 MB.

**Cause.** Only dead versions made a compaction worthwhile, and only a horizon that had moved led to the question.

**Fix.** After a run, the log is also rewritten if more than a quarter of it is touches that later ones have replaced. That keeps every version.

**Cost.** An office that is sent all its records every night rewrites its log every few nights. Not timed.

**Test.** `RetentionTest.soItDoesIfTheSameRecordsAreSentEveryDay`, seen to fail without the fix.

Status: fixed
