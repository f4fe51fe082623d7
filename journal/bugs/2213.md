# 2213. A hung mirror at the leader stopped every run

**Found by** the tester of the voters' fixes, with real processes.

**How it showed.** A run stayed at its cutoffs, while the leader called itself ready.

**Cause.** The fix of [2002](2002.md) synced the mirror before each change was acknowledged, and waited without limit.

**Fix.** It waits three seconds, and then no more until that write has ended.

**Cost.** Meanwhile the note lags, as it does on a mirror that fails.

**Test.** `LastCommitTest`.

Status: fixed
