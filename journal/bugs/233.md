# 233. A new voter set an ended run's files aside, which kept erasures incomplete

Found by: a lead of the testers, reproduced in a unit test only.

How it showed: a voter that joined during runs once had a folder `results/set-aside`.

Cause: a new folder has no mark until its first sweep. A file of a run that ended before that looked like one of a lost log.

Fix: a folder that was empty when the log was opened needs no mark.

Cost: none: one listing of the folder at a start.

Test: `SweeperTest.aNewVoterSetsNothingAsideOfARunThatEndsBeforeItsFirstSweep`. The test fails with the fix taken out. There is no script.

Status: fixed
