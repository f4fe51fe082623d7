# 283. A former only voter whose data disk went back led its old log again

**Found by** the tester of the operator's tools.

**How it showed.** It served an old run as the latest, took a verdict that the real voter never had, and refused that voter.

**Cause.** The data folder's roster was taken even where the mirror's was newer.

**Fix.** A start takes the newest of the three copies, as in [187](187.md).

**Tried or considered.** An only voter with a log could ask the members at each start, but any member's key could then take its role. So it still leads again if its whole machine goes back, with both disks and its key's folder.

**Test.** `FormerVotersTest.andToOneWhoseDataDiskIsFromItsTimeAsTheVoter`. The script exits 0.

Status: fixed
