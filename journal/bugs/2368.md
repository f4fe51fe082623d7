# 2368: A cut-off owner keeps checks on an older run

**Found by.** A tester of 46065827, in the code.

**How it showed.** A head that reached no voter lost its cell. An office still got its whole answers as of the run before, which it may do for ten minutes.

**Cause.** An office relies on the holder to tell of a newer run. `KnownBasis` fell back on the last run that the holder had heard of.

**Fix.** Such a holder says that it does not know, and the office asks the voters.

**Test.** `StrainedChecksTest.aHolderThatReachesNoVoterDoesNotVouchForItsRun`, which failed before.

Status: fixed
