# 2158. The trail of a machine that went back shows no gap

**Found by** a tester of 46065827.

**How it showed.** Five reads were gone after a snapshot was put back and the loss accepted, and `trail` exited 0.

**Cause.** The voters know only a trail's id, not how far it has come.

**Fix.** In part: an office states a gap before it goes on from an accepted loss. A machine that goes back without losing a record, such as a hub, still shows none. That needs the voters to keep each trail's progress.

**Cost.** After `accept-loss`, `trail` exits 5 for that time until it is given `--accept-gaps`, even if only the store went back.

**Test.** `LostTrailTest.anAcceptedLossStatesAGap`, and for the rest, expected to fail, `aMachineThatGoesBackPastReadsAloneStatesAGap`.

Status: open
