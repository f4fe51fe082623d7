# 2125: A leader with a hung disk keeps the lead

**Found by.** A tester of 46065827. Reads, verdicts and runs timed out at sound voters, while `/ready` was 200.

**Cause.** Its heartbeats and its answers to `EarlyElection` need no disk.

**Fix.** That of [2124](2124.md): the leader becomes unreachable, and the others elect one.

**Cost.** As there.

**Test.** `DiskWatchdogTest`, and `TlsTransportTest.aSuspendedNodeLooksAbsentAlsoToCallsUnderWayUntilItResumes`. The tester's script and its control pass.

Status: fixed
