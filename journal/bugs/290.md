# 290. `voter restore` calls a voter silent while the others copy the files

**Found by** the tester of the operator's tools, once and with no script.

**How it showed.** With 128 kbit/s between the voters, the command exited 5. A repeat finished the restore.

**Cause.** Its last request answered only once a majority had every file, and the client takes a minute without an answer for silence. [163](163.md) had mended only the uploads.

**Fix.** Under `Prefer: respond-async` the request answers 202 after 20 s, and the command repeats it. It waits for a majority only.

**Tried and failed.** A first version also gave the last voter its usual 20 s, and so polled for ever while one was cut off. Its query parameter was refused by voters of 0.4.0. The tester of that fix found both.

**Cost.** The state is sent again every 20 s.

**Test.** `VoterBackupEndpointsTest.theWaitForOtherVotersCopiesEndsAndCanBeRepeated`. It would have hung without the fix, and now has a time limit. The test fails with the fix taken out.

Status: fixed
