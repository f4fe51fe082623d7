# 203. A voter never sets aside the run log of a cluster with another authority

**Found by** the tester of the core.

**How it showed.** It stayed unready, although the two other voters held the right log.

**Cause.** The folder's stamp was refused before anything asked the others.

**Fix.** If most voters say that they have caught up, the folder is set aside as diverged. Otherwise the voter waits as before.

**Cost.** Voters of 0.4.0 do not say so, and are not counted.

**Test.** `DivergedLogTest.theLogOfAClusterUnderAnotherAuthorityYieldsToMostVoters`, not run against the old code. The tester's script exits 0.

Status: fixed
