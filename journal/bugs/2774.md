# 2774. A hub that retired in debt was not asked again when it returned

**Found by** reading the code.

**How it showed.** In a test, a hub missed an erasure, was retired, and joined again with its disks. Nobody asked it to drop the office's signatures.

**Cause.** A retirement passed its debt to the other hubs, and forgot its own part.

**Fix.** From cluster version 4, the run log keeps that part aside. Whichever entry makes the node a member again makes it owe that again.

**Cost.** All hubs then answer once more, so that office may resend its signatures. An erasure that begins after a retirement is not owed: the files of retired nodes are the operator's to delete, as the manual says.

**Test.** `HubsTest.aHubThatRetiredInDebtIsAskedOnceItHasJoinedAgain` failed without the fix.

Status: fixed
