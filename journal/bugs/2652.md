# 2652. A dead reader keeps large downloads out for ten minutes

**Found by** ourselves, as the cost of [448](448.md).

**Cause.** A socket is selected only once much of its buffer has drained, so a slow reader looked like a dead one, and neither gave way.

**Fix.** A waiting write is tried again every two seconds. A download whose reader has taken nothing for two minutes gives way to one that needs its heap.

**Why two minutes.** A plain socket on the loopback took such a write every 13 to 26 s from a reader of 5 KB/s, every 22 to 44 s at 3 KB/s, and once in 150 s at 1 KB/s.

**Cost.** A reader that pauses so long, or reads about 1 KB/s, may be cut off when another needs its heap. It sees the error. The wait is still longer than the commands' default patience.

**Test.** `DownloadStreamsTest.aReaderThatHasLongTakenNothingGivesUpItsHeap`. It was not run without the fix.

Status: fixed
