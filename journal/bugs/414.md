# 414. A moved only voter's former machine answers until its next check

**Found by** reading the fix of [381](381.md), and shown with real nodes in one JVM.

**How it shows.** The only voter is moved while its former machine runs on, or is paused for under a minute. That machine goes on answering for up to 30 s, or for as long as it is cut off. By [347](347.md), it serves its old run and takes verdicts that the real voter never has.

**Cause.** An only voter is its own quorum. It learns of its move only from a member, which it asks every 30 s and after a long pause.

**Tried and failed.** The first fix of 347 held requests for the check. That made connected offices count as cut off ([382](382.md)), and still answered when the check was slow.

**Why there is no fix.** Only a member's answer before every request would close the gap. An only voter whose members are down or cut off would then serve nothing, as in [334](334.md).

**Cost.** None, as nothing was changed.

**Test.** `FormerVotersTest.norAfterAPauseThatIsTooShortToNotice`, expected to fail.

Status: open. It ends at the first check that a member answers
