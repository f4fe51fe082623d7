# 1001. A restored only voter's former machine serves old results

**Found by** trying the README's known issue on real processes, which showed more than it said.

**How it showed.** An only voter was restored under its own name at a new address, and made run 2. Its former machine was then started while the new one was down. It reached both other offices, and `pairs` printed run 1's one pair instead of two.

**Cause.** It asked the members only whether others vote by now. A roster that named it as the voter, at any address, counted as a word in its favour.

**Fix.** An only voter cannot move within a founding ([414](414.md)). So a member's later roster with another address for it proves a later founding, and the log stays closed until `voter trust`.

**What remains, and why.** A former machine that is cut off still serves its old results. Take two histories:

1. The only voter stops, and starts again while it reaches no member. Today it serves its results, and they are the latest.
2. It stops, its backup is restored elsewhere, and a run completes there. The first machine starts again while it reaches no member.

The first machine has the same disks and clock in both, and hears nothing in either. So it must act alike, and whatever stops it in 2 stops it in 1. The restore cannot mark that machine: it may be lost just then, or exist only as a snapshot.

| Design | Why not |
|---|---|
| Serve only after some member has answered | It takes away 1, and was tried in [334](334.md). Nor is it enough, since that member may have missed the restore |
| Serve only after most members have answered, and restore only with most | Sound, since the two sets meet. But a head office that restarts without its links could read nothing, nor could one of two nodes without the other |
| A lease from the members | The same loss once it has run out, even without a restart. Until then the restore must wait, and rests on clocks |
| Clients remember the newest founding | No help to a new client, a browser or `curl`. The client that made the restore is not the one that is misled |
| Revoke the old machine's certificate | Clients read no revocations, and the machine hears of none |
| Have `voter backup` close the log | A nightly backup must not, and a snapshot from before it knows nothing |

A snapshot that takes the restored machine's place, at the same address, also goes on. That is a rollback of the only voter. Its roster may be older than a member's, but so is that of a voter that lost power before saving it.
Three voters have neither problem, since a restarted one waits for the others.

**Test.** `OnlyVoterTest.itsFormerMachineStopsOnceAMemberKnowsItAtTheNewAddress`.

Status: fixed, but for what remains
