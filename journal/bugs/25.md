# 25. A copy of an office's machine acknowledges writes that no run reads

**Found by** the tester of known issues.

**How it showed.** With the same card and folders, at another address and while the office was down, it took five writes.

**Cause.** `DuplicateGuard` took an observer that found nobody at the office's address for no observer at all.

**Fix.** The observer now says which it is, after a second try. A process that it cannot reach takes no writes until one does, and `status` names it. Nor does a process that has checked in take writes while its first observer is still trying.

**Tried or considered.** Noting IP addresses as part of the home would bring back [27](27.md).

**Cost.** A real office that starts behind a one-way cut takes no writes until that ends. A copy that is identical and reaches nobody still takes them: it cannot tell itself from an office that is cut off, which must.

**Test.** `ClonedOfficeTest.aCloneOnTheSameMachineAndFoldersTakesNoWritesWhileTheOfficeIsDown`. It failed with the fix taken out. `known_L2_clone_acknowledges_writes_that_no_run_reads` exits 0.

Status: fixed
