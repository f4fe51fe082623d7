# 323. An erasure that outlasts the kept runs passes over the night before them

**Found by** the tester of the last fixes.

**How it showed.** Two runs completed during an erasure, under `--keep-runs 2`. The receipt was complete, and the first of them still counted the record's pairs as gone.

**Cause.** The fix of [302](302.md) looked for the last run before the deletion among the kept ones, and not in the result that [129](129.md) holds besides.

**Fix.** It looks at all that are held.

**Cost.** Such an erasure rewrites one more result, as a quick one does.

**Test.** `WaitingErasureTest.theNightBeforeTheKeptRunsIsRewrittenHoweverLongTheRestWaits`. The test fails with the fix taken out.

Status: fixed
