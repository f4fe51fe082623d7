# 2233. The erasure of a deleted record does not stop a load that is under way

**Found by** fixing 2064.

**How it showed.** A record is deleted, a load that has its id begins, and the record is erased. The load then creates it.

**Cause.** An erasure logged nothing for an id that was deleted already, so the load's guard saw only the earlier deletion.

**Fix.** It logs a touch, as in [2207](2207.md), under 28 bits of the id's hash. A write that looked before it leaves the id alone. A load that broke off and is repeated has a new mark, so it asks the office for `erased_after`.

**Tried or considered.** A numbered deletion, which the recorded histories cannot place. Calling the list of deletions incomplete, which would have kept an idle `sync --follow` in full passes.

**Cost.** The 28 bits stay in the log. A load that broke off before such an erasure needs `--force`, as after any other.

**Test.** `ConditionalWriteTest.soDoesTheErasureOfADeletedRecord`, seen to fail without the fix, and `OnlyCreatesTest.theErasureOfADeletedRecord...`.

Status: fixed
