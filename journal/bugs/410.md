# 410. After the voters go back unawares, an erasure passes over an absent office that had a role meanwhile

**Found by** reading the fix of [369](369.md), and then a test.

**How it showed.** An only voter handed its role on and took it back. Its data disk then went back to before that. With the former voter away, an erasure was complete, though that one's folders had the record's pair.

**Cause.** The log that named the former voter is gone, and an only voter, or all voters together, cannot tell that from a restart.

**Fixed in part.** A run that fails with "The run log has gone back" proves the loss, and every member then counts as a possible former voter. The cost is that of 369.

**Why the rest stays.** Before such a run, or if no run number was lost, the voters' state equals that of a cluster in which the office never had a role. The office that knows is away, and the others keep only the present voters.
Counting every restart as a loss would close it. But then no cluster that was ever restarted could complete an erasure while any one of its hundreds of offices is away.
Having the members remember former voters would narrow it, but not close it: those that knew may be away too. Neither was built.
So an erasure that passes over any absent office cannot be right in both clusters, and only one that passes over none would be.

**Test.** `ForgottenVoterTest`. Its first test failed before the fix, and the second is expected to fail. There is no script.

Status: open
