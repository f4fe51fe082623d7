# 335. Former founders that have lost every copy of the roster found a second run log while no member answers

**Found by** comparing the limits of [187](187.md) with the promises.

**How it showed.** All founding voters had handed their roles on. Each then lost both disks and the roster beside its key, and they started while no other member answered. They said that no run is complete, and kept their log when the others returned.

**Cause.** Voters began a log whenever all of them were empty. Their files, and all that they hear, are then exactly those of the first day, so no rule could act differently in the two cases.

**Fix.** No voter begins a log. Empty voters elect nobody until an operator runs `voter found` or `voter restore`, and say so. See [founding](../founding.md).

**Tried before.** Asking the members, and a third copy of the roster beside the key. Both only narrowed the case. Giving way later to a member's word would let any member's key stop or take the run log.

**Cost.** One more command when a cluster is deployed. An operator who runs `voter found` on such voters, while no node that knows better answers, still founds a second log.

**Test.** `FormerVotersTest.andDenyNoRunWhileNoMemberAnswers`, and `FoundingTest`.

**A false alarm.** `foundersThatHaveKeptNothingAreNotFoundedIfMembersNameOtherVoters` once saw no refusal on a busy machine. It asked the first node with an open log. Just after the founders' start that is a successor, which rightly says that the cluster is founded.
On one busy core, 1 of 22 tries went so, and founded nothing. The test now asks a founder, which refused in 23 of 23. A member that takes longer than the brief patience, 20 s by default, still counts as one that does not answer.

Status: fixed
