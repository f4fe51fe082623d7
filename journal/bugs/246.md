# 246. An interim result drops the published pair of a corrected record when an office leaves during the run

**Found by** the tester of the core.

**How it showed.** A record was corrected and still matched its partner, whose office died after its statement. The pair was in the runs before and after, but not in the interim result.

**Cause.** An office counted as having reached a run once its statement was in. So the old pair ended, while the new one waited for that office's digest or id.

**Fix.** An office that owners or the leader wait for is taken as of the newest run for which nothing is undecided and it has given every id. The label says so, and verdicts find their versions by it.

**Considered.** Keeping the old pairs beside the new cutoff would list versions that the label says are gone.

**Cost.** New pairs that such an office had already answered for wait for its return. A first run still shows them, since it has no pair to lose. A corrected record's pair in a cell whose owner is away is still missing, and the label names that cell.

**Test.** `SignatureJoinTest.norIsItGoneIfTheOfficeLeavesDuringTheRun`. The test fails with the fix taken out, in all three of its cases. The tester's script exits 0.

Status: fixed
