# 296. `load` undoes changes that are made while it checks its file

**Found by** the tester of the last fixes to writes.

**How it showed.** A deletion and a correction 2 s into a load of 16 s were undone, with exit 0.

**Cause.** The office's position was taken after the check, and after the wait for a thread.

**Fix.** Every office is asked as the load begins.

**Cost.** The files of an office that is down are not checked.

**Test.** That of [327](327.md), which holds a load to its start. `LoadGuardsTest.anOfficeIsLookedAtWhileItsFileStillWaits...` makes a correction while the file waits for a thread, and fails if the office is asked only then.
An earlier test required the office to be asked before the file is read, and that order caused [402](402.md). The tester's script exits 0.

Status: fixed
