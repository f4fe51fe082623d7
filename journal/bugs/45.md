# 45. After a change of settings, findings can never be fixed

Found by: the tester of results.

How it showed: all fixed findings vanished, and no older one was fixed again.

Cause: the settings of the judged run were compared with those of the run being read.

Fix: the leader logs which records a change has parted, in the run in which it does. Any other record that matches nothing is fixed. It then asks the offices whether the parted records are as they were judged.
If not, it fetches the hashes of their tokens, and compares them under the settings of the run before. Those that match nothing there either are fixed after all.

Tried and failed: the first fix counted no correction in the very night of a stricter setting. Counting every edit of that night would call a record fixed that the old threshold still paired.
Waiting for the offices before logging anything would show parted records as fixed while one is away.

Cost: one more event and one digest of each field for each parted confirmation, and 8 bytes a token where a record has changed. The comparison waits until every node is upgraded.

Test: `FindingsTest.aDeletionInTheNightOfAStricterThresholdIsAFix`, which was expected to fail before, and `anEditInTheNightOfAStricterThresholdIsAFixOnlyIfTheOldThresholdWouldSaySo`. `VerdictModelTest` now works out each night under the settings of the night before too.

Script: exit 0 on the fix.

Status: fixed
