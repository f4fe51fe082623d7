# 2207. A conditional write undoes a write of the same text

**Found by** the tester of histories.

**How it showed.** One client read the position, another saved a record as it stood, and the first then deleted it under `after`, with 200.

**Cause.** A write that changes nothing is not logged, so the guard sees the old version.

**Tried or considered.** Nothing was built. A new version for each such write would make a program that sends all its records every night resend all signatures. A claim would spare that, but the index and compaction would have to keep its number for each record.

**Left.** All of it. The manual now says "changed" where it said "written".

**Test.** `OnlyCreatesTest.aWriteOfTheSameTextStopsADeletionThatLookedBeforeIt` is expected to fail.

Status: open
