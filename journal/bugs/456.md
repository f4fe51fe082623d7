# 456. A voter that ran out of file descriptors never opened its run log again

**Found by** repeating a check that had failed once in 14 tries, and whose output was not kept. It starves three voters of descriptors for 10 s.

**How it showed.** After the shortage, a voter said "The directory is already locked. It tries again" until it was restarted. Its log went on voting, and could lead, with nothing to run the nights or answer clients.
Under 0.5.0, a voter was not ready after 5 of 44 shortages on a busy machine. The logs of two were kept, and both showed this. The check reads only through the first voter, so it passed all five; the same fault at that voter would explain its one failure.

**Cause.** A failed write made the voter reopen its log. That worked, but the next part could not list the folder `results`. The start was given up without closing the log, which held the lock on its folder.

**Fix.** A start that fails closes the log, and the parts that read the disk come before those that start threads.

**Wrong guesses.** That a log had been set aside as damaged, which never happened; and that Ratis leaks its lock when its own start fails, which its source rules out.

**Cost.** None. With the fix, every voter was ready after each of 44 shortages.

**Test.** `UnreadableLogTest.aVoterThatFailsHalfwayThroughItsStartLetsGoOfItsLog`. Its first form made `results` unreadable by a link, which failed only later in the start, and so passed without the fix.

Status: fixed
