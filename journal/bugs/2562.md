# 2562. The check of an address never found a copy of a machine's memory

**Found by** reading the code for what remains of [2331](2331.md). It was shown with real nodes in one JVM and a stand-in for the copy, since we could copy no machine's memory.

**How it showed.** A process that had lost its address to such a copy passed every check, and went on acknowledging writes.

**Cause.** The check named the process by a number drawn at its start, which the copy knew as its own.

**Fix.** Each check has a new number, and a process knows only its last 256.

**Cost.** None. The messages are the same.

**Test.** `SucceededProcessTest.aCheckTellsAProcessFromACopyOfItsMemory` failed before.

Status: fixed
