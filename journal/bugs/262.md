# 262. Half-open uploads keep large writes out for ten minutes

**Found by** reading the code, from a tester's lead.

**Cause.** A small node has two places for writes over 16 KiB. An upload whose link broke kept its place until ten minutes of silence had passed.

**Fix.** When no place is free, an upload whose body has stood still for 30 s is closed (`LargeWrites`), as a stalled download is. One that waits for the node itself is left alone.

**Cost.** A sender that pauses for so long, while others wait, must send again.

**Test.** `StalledUploadTest.aLargeOneGivesItsPlaceToAnother`. The test fails with the fix taken out.

Status: fixed
