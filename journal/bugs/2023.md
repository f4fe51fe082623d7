# 2023. A cut-off voter gave a run's count from before an erasure

**Found by** a tester of 46065827, with real processes.

**How it showed.** The leader said two pairs, and that voter three.

**Cause.** It answered for finished runs from its own copy, as if those never changed.

**Fix.** It confirms the read with a quorum.

**Cost.** A barrier for each request for a run.

**Test.** `VoterFaultsTest.aCutOffVoterDoesNotReportAFinishedRunWhichAnErasureMayHaveChanged`.

Status: fixed
