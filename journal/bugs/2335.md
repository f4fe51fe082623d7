# 2335. A voter wrote before its first check-in

**Found by** a flaky `UnconfirmedWritesTest`, which had been given a wait.

**How it showed.** An emptied voter waited long for its founding. Its office was then ready without a check-in, so a later loss could be stated too large.

**Cause.** After its patience, an office takes itself for cut off.

**Fix.** It does not while its own run log has a leader. The wait has left the test.

**Test.** `UnconfirmedWritesTest.aVoterThatHasWaitedLongForItsLogChecksInBeforeItIsReady`. Its first version held up no check-in, and failed with and without the fix. The present one was run only with it.

Status: fixed
