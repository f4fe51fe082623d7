# 172. An office that enrols too early blocks the founders

**Found by** the tester of access.

**How it showed.** For minutes, the founders got no answer.

**Cause.** One lock served all offices, and was held while waiting a minute for a quorum. The API cut each try after ten seconds, and the next joined the queue.

**Fix.** Each office has its own lock. One that needs a quorum is told after four seconds that there is none. A caller with a good token is not cut.

**Cost.** A founder waits those four seconds too.

**Test.** `EarlyEnrolmentTest`. It failed with the fix taken out. `access_early_enrolment_blocks_the_founders` exits 0.

Status: fixed
