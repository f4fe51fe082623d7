# 290. `voter restore` calls a voter silent while the others copy the files

**Found by** the tester of the operator's tools, once and with no script.

**How it showed.** With 128 kbit/s between the voters, the command exited 5. A repeat finished the restore.

**Cause.** Its last request answered only once a majority had every file, and the client takes a minute without an answer for silence. [163](163.md) had mended only the uploads.

**Fix.** The request takes `wait`, after which it answers 202, and the command repeats it.

**Cost.** The state is sent again every 20 s.

**Test.** `VoterBackupEndpointsTest.theWaitForOtherVotersCopiesEndsAndCanBeRepeated`.

Status: fixed
