# 2138: Between runs, no warning tells of a lost copy

**Found by.** A tester of 46065827.

**How it showed.** A standby was destroyed and retired, and `status` showed no warning. Retiring the head as well then made the offices send everything again.

**Cause.** `CopyService` takes a copy for current if the last transfer to it worked, and makes no transfer between runs.

**Fix.** Between runs, a hub that is asked for its health asks the voters which cells it heads, and the other hubs what their disks hold (`CopyWatch`, `CellCopies`).
It warns of a standby that is away, retired, empty or behind, of a segment on fewer than two hubs, and of its own lost files. Nothing rests on its memory, so a restart hides nothing. The head does this, and not the leader, since the metric is the head's.

**Cost.** A few small calls for each `status` or scrape of a hub, which a silent hub delays by up to 2.5 s. It needs cluster version 4.

**Test.** `StandbysTest.aHeadWarnsOfACopyThatIsLostBetweenRuns`, which failed before, and the test after it.

Status: fixed
