# 2064. A repeated deletion is undone by a load or a conditional write

**Found by** a tester of 46065827.

**How it showed.** The second deletion of an id got 200, and a load that had begun before it then created the record.

**Cause.** Since [568](568.md), a repeat was not logged, so the guard saw only the first deletion.

**Fix.** Every deletion is logged, unless it names an `after` and the id was deleted since. So the retries of `load` and `sync` still move no position. An erasure logs no second deletion; see [2233](2233.md).

**Tried or considered.** Logging those too. The recorded histories give the nth edit the number n, and an erasure's deletion then put the office ahead of them. Their deletions named the last acknowledged write as `after` for a while, which left retries of plain deletions untested. They are plain again, and the checker lets each unanswered try be logged once, as a whole, if it changes no record.

**Cost.** A sequence number and a tombstone for each repeat.

**Test.** `OnlyCreatesTest.aRepeatedDeletionStopsAWriteThatLookedBeforeIt` and `aRepeatedStepOfOneErasureIsLoggedOnce`, which replace the test of 568. The store's model counts each deletion as a write.

Status: fixed
