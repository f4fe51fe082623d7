# 2420. The repeat of an unanswered write lands on another client's later write

**Found by** a tester of 46065827.

**How it showed.** `record put` was saved, but its answer was lost. Another client replaced the record, and the command's repeat put the old text back. So did `record delete`.

**Cause.** A repeat takes a new fencing token, and so counts as the newest write.

**Fix.** The client reads the office's position first. After a try without an answer, its repeat is conditional on that, and the command fails if another has written since. `load` and `sync` were conditional already.

**Tried or considered.** Dropping repeats by their idempotency key at the node, which a restart would forget. Other programs have `after` and `mark`, as the API's manual says. `load --force` is asked to overwrite whatever it finds.

**What remains.** Another program's repeat, under a new token and without a condition, is byte for byte a new write that is meant to put the text back. No node can refuse the one and take the other. The same holds for a late write under `--plain-writes`.
Nor can it tell a repeat from another client's equal write under the same condition. So the second of two such writes overwrites nothing, but gets 200 with `changed` 0, and not `SUPERSEDED`. Refusing it would fail every repeat of a saved write.

**Cost.** One more call for each of the two commands.

**Test.** `ConditionalWriteTest.theRepeatOfAnUnansweredPut...` and `soDoesThatOfADeletion`, seen to fail without the fix. `soDoesAProgramsOwnRepeatWithoutACondition` and `theSecondOfThemIsToldThatItLost` are expected to fail.

Status: open
