# 403. An office still forgot a known loss, if the run log went back far enough

**Found by** reading the fix of [329](329.md), and shown with real nodes in one JVM.

**How it showed.** An office refused writes for its lost records, and the voters went back. If they went to before an earlier accepted loss, the office took writes again and no loss was stated.
If they went to a write that it lacked too, the loss was stated too small, and a backup that reached only that write ended it unseen.

**Cause.** The office's note counted only within the log's incarnation, and the log's position replaced it if the store lacked both.

**Fix.** The latest position that the store lacks stands. One of a later incarnation cannot be lodged, so the office names it in its answer to `accept-loss`, and begins the incarnation after it.

**Considered.** Letting a report change the log's incarnation would apply an entry in a new way, and pass over the loss between.

**Cost.** One more field in that answer. A voter of 0.4.0 ignores it, and states the loss up to its own position. An earlier loss that both the voters and the office's disks have forgotten is not stated again.

**Test.** Three in `RestoredPositionsTest`, from `alsoIfTheyHaveGoneBackToBeforeAnEarlierLoss` on. All failed before the fix.

Status: fixed
