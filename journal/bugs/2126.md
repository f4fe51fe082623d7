# 2126: A slice with a hung disk stalls runs unseen

**Found by.** A tester of 46065827. With one hub's file system frozen, a night stood for 120 s.

**Cause.** The head waits without limit for a hub that is not absent.

**Fix.** That of [2124](2124.md). The probe creates a file, so it also meets a frozen file system.

**Cost.** As there.

**Test.** `DiskWatchdogTest`, and `TlsTransportTest.aSuspendedNodeLooksAbsentAlsoToCallsUnderWayUntilItResumes`. The tester's script and its control pass.

Status: fixed
