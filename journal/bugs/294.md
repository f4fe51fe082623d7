# 294. The upgrade of a split cluster undoes a correction that another voter took in the same second

**Found by** the tester of the upgrade's fixes.

**How it showed.** Under 0.4.0 a pair was judged through the odd voter, and corrected through the leader within the second. After the upgrade the first verdict stood, and the correction was in the History.

**Cause.** The voters' histories are merged by their times, which have whole seconds. Of two words with one time, the one that is saved again comes last.

**Tried or considered.** Letting the common history win the tie fails when the two come in the other order. While both entries are still in the log, a voter could note where it refused the other's; that was not built.
Once a snapshot has replaced them, nothing that 0.4.0 stored gives their order.

**Test.** `VerdictRescuerTest.aCorrectionThatOtherVotersTookInTheSameSecondStands` is expected to fail.

Status: open
