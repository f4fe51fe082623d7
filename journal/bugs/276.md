# 276. A result that is published during an only voter's replacement is lost

**Found by** the tester of the core.

**How it showed.** The run completed and `voter replace` succeeded, and then no voter had the result.

**Cause.** The joining voter counted as caught up once it had fetched any state of the log, so the leaving one went while it alone held the newest result. Verdict files had the same gap.

**Fix.** A voter has caught up only if it holds all that its log names now. The new leader checks that again before it removes the old voter.

**Cost.** A replacement also waits for what was published meanwhile.

**Test.** `ResultStoreTest.aVoterIsNotCurrentWhileTheLogNamesAResultThatItHasNotFetched` covers the check, and only the tester's script the whole race. The test fails with the fix taken out.

Status: fixed
