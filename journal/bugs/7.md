# 7. Two lost disks of five during a replacement allowed a double vote

**Found by** reasoning about [the floor](../voter-admission.md). It was never seen on processes or in the simulation.

**Cause.** A starting voter's floor covers the terms of the voters that the best log names. If only the lost disks named the newcomer, its term was not among them, and a vote for it could be cast again.

**Fix.** Where two or more of five voters are starting or empty, and none leads in the highest term, the floor lies 256 terms higher. A candidate raises its term only after a majority's pre-vote, and any request that reaches an intact voter raises that one's term too.

No live leader is unseated, and none need be. If its log names the newcomer, the floor waits for that. If not, a majority has elected it without the newcomer's entry, and can no longer get that entry; a newcomer gets votes only from logs that name it.

**Tried or considered.** Waiting for every voter of the roster stuck within 35 seeds, since a newcomer that was never told of its seat does not answer. Skipping whenever a voter of the roster is unheard rests on a roster that the lost disks may have forgotten too.
At first a founding skipped terms too, each voter above the last, which cost elections; a floor that begins an epoch needs no skip.
A new epoch in place of the skip would set an intact voter's uncommitted tail aside.

**Cost.** At most one more election when two of five voters restart and one of them led. Until all nodes are upgraded, only an empty disk counts, and not one that is rolled back.

**Test.** `RecoveryProtocolTest.theFloorCoversAVoteForANewcomerThatOnlyLostDisksNamed`, which failed before, and the one after it. They check the floor, and do not play out the election.

Status: fixed
