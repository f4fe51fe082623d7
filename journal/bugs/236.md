# 236. The upgrade of a spoilt cluster undoes a verdict's quick correction

**Found by** the tester of the run log's fixes.

**How it showed.** A pair had two words in one second under 0.4.0. After the upgrade, the first stood and the second was gone.

**Cause.** The fix of [1](1.md). The replay refused both, the first was saved again, and the second then looked like the loser of a race with it.

**Fix.** A word that this voter refused earlier wins no race. A subject's events are forgotten only together, so that their order is known to the end.

**Tried or considered.** A first version compared events without their notes, and so still lost a correction of the note alone.

**Cost.** None. Of three words in one second, a third that equals the first still passes for saved.

**Test.** `VerdictRescuerTest`, which fails without the fix.

Status: fixed
