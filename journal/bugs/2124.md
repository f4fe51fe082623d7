# 2124: An owner with a hung disk stalls runs unseen

**Found by.** A tester of 46065827. With its syncs held back, the run stood for 180 s and `status --check` exited 0.

**Cause.** The transport limits only silence, and a node with a hung disk answers from memory.

**Fix.** `DiskWatchdog` writes and syncs a byte on each file system every five seconds. While that is overdue, all calls to and from the node fail as `UNREACHABLE`, and `/ready` names the disk. The limit is 45 ticks of a second that the process was awake for, so a pause counts as one. A slow answer raises it to four times that answer's time, up to 300.

**Cost.** A sync on each disk every five seconds. A disk whose first slow sync takes over 45 s counts as absent until that ends. It was not tried under a first run that saturates a disk. A fault of one file that spares the probe goes unseen.

**Test.** `DiskWatchdogTest`, and `TlsTransportTest.aSuspendedNodeLooksAbsentAlsoToCallsUnderWayUntilItResumes`. The tester's script and its control pass.

Status: fixed
