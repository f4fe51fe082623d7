# 2017. `settings --witnesses` succeeded without a cut-off office

**Found by** a tester of 46065827, with real processes.

**How it showed.** That office went on acknowledging alone, and its rollback went unseen.

**Cause.** The command did not look at who had been told.

**Fix.** The answer lists such offices as `not_told`. The command names them and exits 5, unless the new number is 0. The setting stays saved.

**Cost.** A script that changes the witnesses while an office is away now sees a failure.

**Test.** `AbsentNodeTest.aChangeOfWitnessesReachesEachOfficeOrNamesIt`.

Status: fixed
