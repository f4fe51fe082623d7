# 2497. Two clusters of one process could be given the same ports

**Found by** a full run of the tests.

**How it showed.** `SuggestCommandTest` failed once with "Address already in use".

**Cause.** Each block of ports was drawn at random, and counted as free while nobody listened there. Tests make clusters side by side. Who held the port that time was not seen.

**Fix.** A process hands out its blocks in turn, from a random start.

**Cost.** None.

**Test.** `PortsTest` failed before the fix.

Status: fixed
