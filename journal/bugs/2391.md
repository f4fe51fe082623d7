# 2391: A trial counts an office that has lost records

**Found by.** A tester of 46065827.

**Cause.** An office answered from its store, whatever it knew of a loss. `rules suggest` did the same.

**Fix.** Such an office refuses, and both commands name it with its loss and leave it out.

**Cost.** During an upgrade, an older voter's trial fails with that office's message.

**Test.** `OfficeFaultsTest.aTrialNamesAndLeavesOutAnOfficeThatHasLostRecords`, which failed before the fix.

Status: fixed
