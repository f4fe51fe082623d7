# 7. Two lost disks of five during a replacement allow a double vote

**Found by** reasoning about [the floor](../voter-admission.md). It has not been seen on processes or in the simulation.

**Cause.** A starting voter's floor covers the terms of the voters that the best log names. If only the lost disks named the newcomer, its term is not among them, and a vote for it can be cast again.

**Tried or considered.** Waiting for every voter of the roster was tried before 0.4.0, and stuck within 35 seeds, since a newcomer that was never told of its seat does not answer.
Left to try: when a voter of the roster is unheard and some disk is empty, raise the floor's term by far more than an election can reach. That unseats a live leader, and so needs some thousands of seeds. It was not built.

**Test.** `RecoveryProtocolTest.theFloorCoversAVoteForANewcomerThatOnlyLostDisksNamed` shows that the floor allows the second vote. It does not play out the election.

Status: open (the fix above is untried)
