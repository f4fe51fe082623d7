# 408. An erasure that ends takes the mark of a later one under its id

**Found by** reading the fix of [338](338.md), and then a test.

**How it showed.** As 338, but no run completed between the two erasures. The repeat of the second was complete without the voter that it had missed.

**Cause.** Two erasures were told apart by the latest complete run, which may be the same for both. That was also read before the entry that removes the mark, and not with it.

**Fix.** From cluster version 2 the log lists each id's open tries. A try ends itself and those that were open before its deletion, since it has done their work too. The mark goes with the last.

**Considered.** The newest try alone could own the mark, but it may be of the older record, if it waited for its turn.

**Cost.** A number in two entries, and in the state while a try is open. If two erasures of one record overlap and one breaks off, a repeat does all the work again, though the other was complete.
While a node runs 0.4.0, entries apply as they do there. No id is then taken for unknown, so a lost mark matters only to a repeat that comes after the last upgrade.

**Test.** `OverlappingErasureTest.anErasureDoesNotEndThatOfALaterRecordUnderItsId` failed without a run before the fix. Two in `LogStateTest` hold the entries' rules. There is no script.

Status: fixed
