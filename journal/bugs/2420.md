# 2420. The repeat of an unanswered write lands on another client's later write

**Found by** a tester of 46065827.

**How it showed.** `record put` was saved, but its answer was lost. Another client replaced the record, and the command's repeat put the old text back. So did `record delete`.

**Cause.** A repeat takes a new fencing token, and so counts as the newest write.

**Fix.** The client reads the office's position first. After a try without an answer, its repeat is conditional on that, and the command fails if another has written since. `load` and `sync` were conditional already.

**Tried or considered.** Dropping repeats by their idempotency key at the node, which a restart would forget. Other programs have `after` and `mark`, as the API's manual says. `load --force` is asked to overwrite whatever it finds.

**Other programs' repeats.** A token served one request, so a repeat had to take a new one. Nor could the office tell a repeat from another client's equal write under the same condition, so both succeeded.
Now it [knows a repeat](../an-office-catches-up.md#repeats) by its token or key, and gives it the first answer. The second of two equal single writes gets `SUPERSEDED`.

**What remains.** A repeat under a new token and key is byte for byte a new write that is meant to put the text back. The same holds for a late write under `--plain-writes`. Both are in the manual's fault model.

**Cost.** One more call for each of the two commands, and up to 3 MB of an office's heap.

**Test.** `ConditionalWriteTest`. Its `soDoesAProgramsOwnRepeatWithoutACondition` used to send a new write, and now repeats the request. `theSecondOfThemIsToldThatItLost` sends single writes, and `soIsABulkWriteThatAsks` bulk ones.

Status: fixed
