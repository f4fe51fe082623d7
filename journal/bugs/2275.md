# 2275: Under postings, the profile `clusters` moves over a tenth

**Found by.** The tester of the manual. A first run of four offices with 50,000 records each moved 17.6% of the data, where signatures moved 3.1%.

**Cause.** Sketches were 11% of the data. Near-copies are never refuted, so each of their postings sends all 128 bits.

**Fix, in part.** `SketchModel` predicts each bit from the postings before it. The tester's run now moves 9.5%, with the same result, and the script passes. Stopping such lists at fewer bits was rejected, since strangers would join their groups.

**Cost.** Long answers are coded bit by bit; not timed. The code is used from cluster version 4 on.

**What stays.** Ten such offices move 26.6%: 8.9% in tasks, 5.4% in the result's copies, 5.1% in members' tokens, and 3.8% in sketches. The first three grow much faster than the records. In the test rig, no groups merged with three, seven or ten offices. There ten uneven offices moved 12.8%, or 80 bytes a record: 23 in sketches, 19 in tasks, 11 in tokens, 10 in names and 9 in results. Tasks grow with the shards, since each reports its groups, and each judge gets all of them. Why the real run moved twice as much was not traced, and no further fix was tried.

**Test.** `MovedShareTest` passes with three offices, where it failed before. With seven it is expected to fail.

Status: open
