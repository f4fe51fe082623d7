# 3895. An only voter needs trust during an upgrade, if one of two other members is away

**Found by** a tester of the [run log's witnesses](../witnessing-the-run-log.md), on real processes.

**How it shows.** A cluster of 0.6.0 has an only voter and two other offices, of which one is away. The present office is upgraded, and then the voter. It refuses all reads until `voter trust`. Under 0.6.0 the same restart needs nobody. No data is lost.

**Cause.** `UpgradeCheck` must rule out that the upgrade has ended in entries that the log has lost. One of two witnesses is enough to hold a change, so the check needs both.

**Why the office that has run on cannot vouch.** Call it X, and the absent one Z. This history leaves the voter's disk and X's memory just as the plain upgrade does:

1. X is upgraded, checks in, and is cut off.
2. The voter is upgraded while Z is up on 0.6.0, and then Z is. The upgrade ends, and Z alone holds the mark of a verdict.
3. The voter goes back to its disk from before step 2. Z leaves, and X's link returns.

On X's word, the voter would answer without that verdict. The rule of 0.6.0 could take one office's word, since it guarded only runs, and each of those needs every office's cutoff.

**What would do.** The upgrade could end only once more than half of the witnesses have saved that it may. Half would then be enough for the check. That is a new step of the protocol, and was not built. It would also help only until the upgrade ends, when such a restart [needs both offices](../../docs/promises.md#the-run-logs-witnesses) in any case.

**Meanwhile.** The upgrade begins with the voters, since any member on 0.6.0 shows that it has not ended.

**Test.** `UpgradeCheckTest.oneOfTwoMembersThatHasRunOnIsEnough` is expected to fail.

Status: open
