# 261. An office's heap grows with its log's bytes, through the dictionaries

**Found by** reading the code, from a tester's lead. It was not shown on real processes.

**Cause.** `LogIndex` held every dictionary: 128 KB or more for each 16 MB of log. For records that take 5 KB there, that is 40 bytes each, where the limits allow 22 in all.

**Fix.** The index keeps their offsets and the newest one. A reader takes any other from the log.

**Cost.** A single read of an older record also reads its dictionary. Not measured.

**Test.** `DictionariesTest` indexes 250 MB of them in a heap of 32 MB, and reads blocks under several. The test fails with the fix taken out.

Status: fixed
