# 2840. A check answered as of a run that the voters refused to name

**Found by** the tester of recovery, with real processes.

**How it showed.** All voters went back to snapshots from before run 2, and refused `pairs`. A check still said "Whole, as of run 1", missed a partner and exited 0.

**Cause.** The fix of [2210](2210.md) guards reads of the latest run. Checks take their run from the log by another route.

**Fix.** That route refuses too, unless there is an interim result of a run that was asked for after the doubt arose.

**Weighed.** Refusing only once an office has shown the loss would give the same wrong answer before that, and an office keeps its run for ten minutes.

**Cost.** After a restart of the whole cluster with an office absent, checks are refused, as `latest` is. That ends when the office returns, a new run has an interim result, or a voter is trusted.

**Test.** `LostRunsTest.noCheckIsAsOfTheOlderRunUntilTheVoterIsTrusted` failed before. `checksGoOnFromANewInterimResultWhileAnOfficeHasYetToConfirm` is its control.

Status: fixed
