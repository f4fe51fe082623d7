# 2392: A trial advises millions of gigabytes of heap

**Found by.** A tester of 46065827, who planned 2.4 billion records from 13,887.

**Cause.** The advice multiplied the expected pairs, which grow with the square of the records, by 64 bytes. No heap would help there, since a run adds fewer than 2^31 pairs outside blocks.

**Fix.** Beyond that number the trial says so, and asks for more offices or stricter rules. It costs nothing.

**Test.** `TrialAccuracyTest.noHeapIsAdvisedForMorePairsThanARunCanAdd`, which failed before the fix.

Status: fixed
