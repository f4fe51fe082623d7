# 2753. Idle offices never get the roster that `office confirm` makes

**Found by** one failure of `ForgottenRostersTest.aCheckDoesNotAnswerAsOfARunThatARestoreHasLost` on an overloaded machine. It waited in vain for its nodes to settle.

**Cause.** The list of offices changes the roster, and no member was told. Usually the offices were still checking in after the restore, and so fetched it. One that had finished kept the older roster until its next write or run.
It so lacked the forgotten offices that the list names, should the voters be lost again. We did not see the first failure's state, but this order of events fails in the same wait every time.

**Wrong guess.** That an idle office does not check in when a second roster is recalled, and so keeps its former witnesses. A recall is sent to every member, and each checks in upon that. The nodes that we saw waiting had no former witnesses.

**Fix.** The change is announced like the others.

**Cost.** One small call to each member.

**Test.** `ForgottenRostersTest.idleOfficesAreSentTheRosterThatTheListOfOfficesMakes`. Those steps failed before.

Status: fixed
