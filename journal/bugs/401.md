# 401. Many ordinary clusters end a leader with a very small heap

**Found by** the tester of the fixes for heaps. Release 0.4.0 has it too.

**How it showed.** With 2,000 clusters of 60 records, a voter that the launcher started with 80 MB ran out of heap, three times of three. So did one with 128 MB and 3,600 clusters. With 256 MB, 7,500 clusters passed.

**Cause.** Not confirmed. The checks ask for about 62 MB there. The same case passes under the serial collector of `cluster up`, so their margin seems too thin for the default collector.

**Tried.** No fix yet.

**Cost.** None, since nothing was changed.

**Test.** `SmallVoterHeapTest`, which is expected to fail. It shows that the check lets the members through, and not the exit.

Status: open
