# 2027. A brief disk fault beside a dead voter left no leader

**Found by** a tester of 46065827, with real processes.

**How it showed.** A voter's syncs failed for some seconds. It reopened its log, and then waited for the dead one.

**Cause.** A reopened log was treated like one after a start.

**Fix.** The process still knows its floor, its term and the last entry that it synced. If the reopened log reaches that entry, it takes part at once.

**Tried and failed.** Reading that entry's term just before the close. The test still failed, presumably since Ratis has by then closed its files by itself.

**Cost.** None.

**Test.** `UnreadableLogTest.aVoterThatReopensItsLogDoesNotWaitForADeadOne`.

Status: fixed
