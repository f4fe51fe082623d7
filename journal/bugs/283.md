# 283. A former only voter whose data disk went back led its old log again

**Found by** the tester of the operator's tools.

**How it showed.** It served an old run as the latest, took a verdict that the real voter never had, and refused that voter.

**Cause.** The data folder's roster was taken even where the mirror's was newer.

**Fix.** A start takes the newest of the three copies, as in [187](187.md). For a machine that has gone back whole, an only voter also asks the members at each start, and until one has answered. It gives way if two name a successor, and stops if one does.

**Tried or considered.** Giving way to one member would let any member's key take the role.

**Cost.** An only voter starts up to 2 s later if a member is silent. One that has gone back whole still serves its old log while it reaches no member that its old roster names.

**Test.** `FormerVotersTest.andToOneWhoseDataDiskIsFromItsTimeAsTheVoter`, and the two after it. The script exits 0.

Status: fixed
