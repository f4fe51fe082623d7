# 231. An only voter's role could not go back to an office with a run log from before a restore

**Found by** the tester of the operator's fixes.

**How it showed.** With one voter: `voter replace A B`; restore B by "All voters are lost"; `voter replace B A`. The last exited 5 and stayed half done, and `status --check` exited 0.

**Cause.** An only voter begins no epoch, so both logs lay in epoch 0 and passed for one history.

**Fix.** An office marks its log when it learns that it does not vote (`FormerLog`). If it is later added to an only voter, it sets that log aside and starts empty. `status` warns of a half-done replacement.

**Tried or considered.** An epoch at an only voter's founding misses a log that was rolled back within one epoch. One at each of its starts would raise the roster's version, so that a former voter on an old disk could outrank its successor.
Moving the log away as soon as the office stops voting would lose the only log to a roster that is merely old.

**Cost.** Handing an only voter's role back always leaves a `run-log.diverged-N` to delete.

**Test.** `FormerVotersTest`, the first two, and `LostVotersTest.aHalfDoneReplacementOfALostVoterIsGivenUp`. The script exits 0.

Status: fixed
