# 2312: An office stayed “down” after it was back

**Found by** a tester of 46065827, in Chromium. Opening the pair again changed nothing until a reload.

**Cause.** A pair on show was always left in place, to protect a note.

**Fix.** A pair that lacks a record, or failed to load, is fetched again. Its draft brings the note back. Compare also asks again for the same two ids.

**Cost.** None.

**Test.** `StalePageTest`.

Status: fixed
