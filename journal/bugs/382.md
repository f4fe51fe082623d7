# 382. An only voter's check of its address made a connected office count as cut off

**Found by** the tester of the fix of [347](347.md), which caused it.

**How it showed.** While one office hung, a write at another on a slow link gave up its wait, and the next was acknowledged unlodged.

**Cause.** Every 30 s the voter held entries for up to 2 s, of the 3 s that a write waits.

**Fix.** That of [381](381.md): nothing waits for the check unless the voter was paused.

**Cost.** That of 381. A jump of the voter's clock by over half a minute can count as a pause.

**Test.** `FormerVotersTest.anOnlyVoterThatHasNotBeenPausedDoesNotWaitForItsCheck` failed before the fix. The script exits 0.

Status: fixed
