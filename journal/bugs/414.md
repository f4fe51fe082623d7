# 414. A moved only voter's former machine answers until its next check

**Found by** reading the fix of [381](381.md), and shown with real nodes in one JVM.

**How it showed.** The only voter was moved while its former machine ran on, or was paused for under a minute. That machine went on answering for up to 30 s, or for as long as it was cut off. By [347](347.md), it served its old run and took verdicts that the real voter never had.

**Cause.** An only voter is its own quorum. It could learn of its move only from a member, which it asked every 30 s and after a long pause.

**Fix.** Its log does not move. `office join` refuses a new address, a new one in the founding file keeps the log closed, and so do other network cards than those noted in the log's folder. The periodic check is deleted. The way out is a backup and a restore, after the former machine is stopped.
Refusing only the address would not do: a host name can be pointed at a copy.

**Tried and failed.** The first fix of 347 held requests for the check. That made connected offices count as cut off ([382](382.md)), and still answered when the check was slow.

**What remains.** A copy that keeps the address and the network cards cannot be told from the machine.

**Cost.** After a change of all its network cards, an only voter needs `voter trust`. A container must therefore keep its hardware address.

**Test.** `OnlyVoterTest`, which replaces tests that needed the move.

Status: fixed
